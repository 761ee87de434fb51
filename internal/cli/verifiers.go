package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/identity"
)

func (a *app) verifiersCommand() *cobra.Command {
	return parent("verifiers", "Add, drain, restart, retire and revoke verifiers",
		a.verifiersAddCommand(),
		a.verifiersListCommand(),
		a.verifiersDrainCommand(),
		a.verifiersUndrainCommand(),
		a.verifiersRollCommand(),
		a.verifiersResurveyCommand(),
		addPeopleFlag(a.verifiersRetireCommand()),
		a.verifiersRevokeCommand(),
		a.verifiersVerdictsCommand(),
	)
}

func (a *app) verifiersAddCommand() *cobra.Command {
	spec := new(api.NodeSpec)
	command := a.adding(identity.Verifier, spec, &cobra.Command{
		Use:   "add NAME --address HOST:PORT --position LAT,LON --error-km KM (--metro METRO | --plan FILE)",
		Short: "Invite a new verifier",
		Long: `Invite a new verifier. It is on probation until other verifiers have timed it.
Every verdict rests on its position, so give that of the building, and let --error-km cover all doubt about it.`,
		Example: "  regioncheck verifiers add den-2 --address 203.0.113.8:7402 --metro Denver --position 39.74,-104.99 --error-km 1 > token",
	})
	flags := command.Flags()
	flags.Func("position", "`LAT,LON` of the machine", func(text string) error {
		point, err := geo.ParsePoint(text)
		spec.Position = api.Point(point)
		return err
	})
	flags.Float64Var(&spec.ErrorKm, "error-km", 0, "how far from that position it can be")
	flags.StringVar(&spec.Metro, "metro", "", "its metro")
	flags.StringVar(&spec.Country, "country", "", "the two-letter code of its country, such as DE")
	flags.StringVar(&spec.WebSocket, "websocket", "", "wss:// `URL` at which browsers reach it")
	flags.StringVar(&spec.PeerUDP, "peer-udp", "", "`HOST:PORT` at which other verifiers reach it; default: --address")
	planFile := flags.String("plan", "", "take the metro from NAME's row in this `FILE`, as \"regioncheck plan\" writes it")
	command.MarkFlagsOneRequired("plan", "metro")
	command.MarkFlagsMutuallyExclusive("plan", "metro")
	invite := command.RunE
	command.RunE = func(cmd *cobra.Command, args []string) error {
		if !flags.Changed("position") || !flags.Changed("error-km") {
			return usageErrorf("give the machine's real --position, and an --error-km that covers all doubt about it: " +
				"a plan or a town's centre does not say where the machine is")
		}
		if *planFile != "" {
			if err := readPlanned(cmd, *planFile, args[0], spec); err != nil {
				return err
			}
		}
		return invite(cmd, args)
	}
	return command
}

func (a *app) verifiersListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the verifiers and their health",
		Example: "  regioncheck verifiers list",
		Args:    cobra.NoArgs,
		RunE: a.inEveryCell(func(a *app, cmd *cobra.Command, _ []string, service *operator.Client) error {
			status, err := service.Status(cmd.Context())
			if err != nil {
				return err
			}
			return a.print(cmd, status.Verifiers, func(w io.Writer) {
				writeVerifiers(w, status.Verifiers)
				writeRouteProblems(w, status.Verifiers)
			})
		}),
	}
}

func writeVerifiers(w io.Writer, verifiers []api.VerifierStatus) {
	fmt.Fprintln(w, "VERIFIER\tMETRO\tADDRESS\tUP\tDRAINING\tBUSY\tVERSION\tSTANDING")
	for _, v := range verifiers {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%.0f%%\t%s\t%s\n",
			v.Name, v.Metro, v.Address, yesNo(v.Up), yesNo(v.Draining), 100*v.Busy, cell(v.Version), strings.TrimSuffix(v.Standing+": "+v.Note, ": "))
	}
}

func (a *app) verifiersDrainCommand() *cobra.Command {
	var force bool
	command := &cobra.Command{
		Use:   "drain NAME...",
		Short: "Keep verifiers out of new challenges",
		Long: `Keep verifiers, named or matched by a pattern, out of new challenges. Thirty seconds later no
check depends on them. If a region would stop being surrounded, lose its last verifier inside or lose
over a tenth of its confirmed share, say which, change nothing and exit with code 3. To ask without draining, use "regioncheck status NAME".`,
		Example: "  regioncheck verifiers drain cmh-1\n  regioncheck verifiers drain 'abq-*' --force",
		Args:    cobra.MinimumNArgs(1),
		RunE: a.inEveryCell(func(a *app, cmd *cobra.Command, args []string, service *operator.Client) error {
			impact, err := drain(cmd, service, force, args...)
			if err != nil {
				return err
			}
			effect := "No region stops being surrounded"
			if len(impact.Unsurrounded) > 0 {
				effect = "No longer surrounded: " + strings.Join(impact.Unsurrounded, ", ")
			}
			if len(impact.Unanchored) > 0 {
				effect += ". No verifier is left inside " + strings.Join(impact.Unanchored, ", ")
			}
			return a.say(cmd, impact, "%s. Draining %s: challenges in flight end within %v.", effect, strings.Join(impact.Nodes, ", "), api.ChallengeLife)
		}, ownNodes, safeToStop),
	}
	command.Flags().BoolVar(&force, "force", false, "drain them even if a region stops being served")
	return addPeopleFlag(command)
}

// drain answers no, unless it is forced or the verifiers are safe to stop.
func drain(cmd *cobra.Command, service *operator.Client, force bool, verifiers ...string) (api.Impact, error) {
	ctx := cmd.Context()
	if force {
		return service.Drain(ctx, true, verifiers...)
	}
	var status api.Status
	var err error
	if peopleFile(cmd) != "" {
		status, err = service.Status(ctx) // First, so that a drain which the weighing misses is not in it.
	}
	if err == nil {
		err = checkImpact(cmd, service, verifiers...)
	}
	if err != nil {
		return api.Impact{}, err
	} else if peopleFile(cmd) == "" {
		return service.Drain(ctx, false, verifiers...)
	}
	return service.DrainWeighed(ctx, status.Draining(), verifiers...)
}

func (a *app) verifiersUndrainCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "undrain NAME...",
		Short:   "Let new challenges name verifiers again",
		Example: "  regioncheck verifiers undrain 'abq-*'",
		Args:    cobra.MinimumNArgs(1),
		RunE: a.inEveryCell(func(a *app, cmd *cobra.Command, args []string, service *operator.Client) error {
			names, err := service.Undrain(cmd.Context(), args...)
			if err != nil {
				return err
			}
			return a.say(cmd, names, "No longer draining: %s.", strings.Join(names, ", "))
		}, ownNodes),
	}
}

func (a *app) verifiersResurveyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "resurvey NAME",
		Short: "Put a verifier that was set aside back on probation",
		Long: `Put a verifier that was set aside back on probation, once its machine is where it is listed.
To correct its position instead, retire it and add it again.`,
		Example: "  regioncheck verifiers resurvey den-2",
		Args:    cobra.ExactArgs(1),
		RunE: a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
			if err := service.Resurvey(cmd.Context(), args[0]); err != nil {
				return err
			}
			return a.say(cmd, args, "%s is on probation until its peers have timed it.", args[0])
		}),
	}
}

func (a *app) verifiersRetireCommand() *cobra.Command {
	return a.removing(identity.Verifier, &cobra.Command{
		Use:   "retire NAME",
		Short: "Drain a verifier, and then remove it",
		Long: `Drain a verifier, wait for the challenges that name it, and remove it. Its key and position stay
on record, so its verdicts still verify. With --force it does not wait: its reports in checks under
way are discarded as set_aside, which can make those checks INCONCLUSIVE.`,
		Example: "  regioncheck verifiers retire den-2",
	})
}

func (a *app) verifiersRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NAME",
		Short: "Stop trusting a verifier at once",
		Long: `Stop trusting a verifier whose key or machine may be in other hands. Its reports stop counting at
once, in challenges in flight too, and it is removed whatever that does to coverage.`,
		Example: "  regioncheck verifiers revoke den-2 && regioncheck verifiers verdicts den-2 --from 2027-01-01",
		Args:    cobra.ExactArgs(1),
		RunE: a.inEveryCell(func(a *app, cmd *cobra.Command, args []string, service *operator.Client) error {
			listings, err := service.RevokeVerifier(cmd.Context(), args[0])
			if err != nil {
				return unlessUnknown(cmd, service, args[0], err)
			}
			return a.say(cmd, listings, "Revoked %s. To list what rested on it: regioncheck verifiers verdicts %[1]s", args[0])
		}),
	}
}
