package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/decision"
	"regioncheck/prover"
)

func (a *app) checkCommand() *cobra.Command {
	var ask api.Ask
	var keyFile string
	var hint pointFlag
	var weighing decisionFlags
	command := &cobra.Command{
		Use:   "check REGION...",
		Short: "Check whether this machine is inside a region",
		Long: `Ask for a challenge, let its verifiers time this machine, and print the saved verdict.
With no hint it may check a second time, aimed by the first. Of several regions, --device chooses one.
The exit code is 0 only for CONFIRMED, clear of any exclusion zones, and with no doubt against it.`,
		Example: `  regioncheck check US-OH --subject alice --hint 39.96,-83.00
  regioncheck check DE --key server.key --json
  regioncheck check US-CO US-NJ --device 39.74,-104.99 --accuracy-km 0.05 --near-km 2500`,
		Args: cobra.MinimumNArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			key, err := subjectKey(keyFile)
			if err != nil {
				return err
			}
			ask.Region, ask.Hint, ask.SubjectKey = args[0], (*api.Point)(hint.point), sig.NewSigner(key).Public().String()
			if len(args) > 1 {
				ask.Region, ask.Regions = "", args
			}
			if err := weighing.fill(cmd, &ask); err != nil {
				return err
			}
			verdict, err := service.Check(cmd.Context(), ask, func(_ context.Context, challenge *api.Challenge) (api.Submission, error) {
				return a.prove(cmd, challenge, key)
			})
			if err != nil {
				return err
			}
			return a.answer(cmd, service, verdict)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&ask.Subject, "subject", "cli", "the tenant's name for whoever is checked")
	flags.StringVar(&keyFile, "key", "", "the subject's private key, from 'regioncheck keygen'; default: a new one")
	flags.Var(&hint, "hint", "where the subject probably is; it steers only which verifiers are picked")
	flags.StringVar(&ask.Context, "context", "", "text that ties the verdict to one purpose")
	flags.StringSliceVar((*[]string)(&ask.ExpectAddress), "expect-address", nil, "IP addresses or prefixes that must hold what each verifier sees")
	flags.StringVar(&ask.Data, "commitment", "", "also prove the data that has this commitment, from 'regioncheck data commit'")
	a.addDataFlag(command)
	addPolicyFlags(command, &ask.Policy)
	flags.StringVar((*string)(&ask.Trigger), "trigger", "", "why the check is made: sign_in, action, timer, address_change, movement or retry")
	flags.StringVar((*string)(&ask.Network), "network", "", "the kind of link: fibre, cable, mobile, satellite, business or hosting")
	flags.IntVar(&ask.PatienceMs, "patience-ms", 0, "let verifiers probe for up to this long, from 100 to 2000, until --near-km is met")
	flags.StringVar(&ask.Previous, "previous", "", "the `TOKEN` of the subject's last verdict, to find impossible travel")
	flags.BoolVar(&ask.ZonesByDevice, "zones-by-device", false, "take the device's word that it is clear of the exclusion zones")
	weighing.add(command)
	return command
}

// decisionFlags give an ask its device and its limit on the distance.
type decisionFlags struct {
	nearKm, accuracyKm float64
	position           pointFlag
	measuredAt         time.Time
	flags              []string
}

func (d *decisionFlags) add(command *cobra.Command) {
	flags := command.Flags()
	flags.Float64Var(&d.nearKm, "near-km", 0, "give the verdict a decision, in which near is within this distance of the region")
	flags.Var(&d.position, "device", "where the subject's device says that it is; it needs --near-km")
	flags.Float64Var(&d.accuracyKm, "accuracy-km", 0, "how far from there the device may be")
	timeFlag(flags, &d.measuredAt, "measured-at", "when the device measured that")
	flags.StringSliceVar(&d.flags, "device-flag", nil, "what its platform knows against it: mocked, emulator, rooted, tampered or remote_control")
	command.MarkFlagsRequiredTogether("device", "accuracy-km")
}

func (d *decisionFlags) fill(cmd *cobra.Command, ask *api.Ask) error {
	if cmd.Flags().Changed("near-km") {
		ask.NearKm = &d.nearKm
	}
	if d.position.point == nil {
		if len(d.flags) > 0 || !d.measuredAt.IsZero() {
			return errors.New("--measured-at and --device-flag need --device")
		}
		return nil
	}
	ask.Device = &api.DevicePosition{Position: api.Point(*d.position.point), AccuracyKm: d.accuracyKm, MeasuredAt: d.measuredAt}
	for _, flag := range d.flags {
		ask.Device.Flags = append(ask.Device.Flags, api.DeviceFlag(flag))
	}
	return nil
}

func (a *app) proveCommand() *cobra.Command {
	var keyFile string
	command := &cobra.Command{
		Use:   "prove CHALLENGE_FILE",
		Short: "Answer a challenge that a tenant has asked for",
		Long: `Let a challenge's verifiers time this machine, submit their reports, and print the saved verdict.
It needs no API key. With - the challenge is read from standard input.
The exit code is 0 only for CONFIRMED, clear of any exclusion zones, and with no doubt against it.`,
		Example: `  regioncheck prove challenge.json --key subject.key`,
		Args:    cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			key, err := subjectKey(keyFile)
			if err != nil {
				return err
			}
			var challenge api.Challenge
			if err := readJSON(cmd, args[0], &challenge); err != nil {
				return err
			}
			if challenge.Token == "" {
				return fmt.Errorf("%s holds no challenge", args[0])
			}
			submission, err := a.prove(cmd, &challenge, key)
			if err != nil {
				return err
			}
			verdict, err := service.Submit(cmd.Context(), submission)
			if err != nil {
				return err
			}
			return a.answer(cmd, service, verdict)
		}),
	}
	command.Flags().StringVar(&keyFile, "key", "", "the private key that the challenge was issued for")
	a.addDataFlag(command)
	needFlags(command, "key")
	return command
}

func (a *app) prove(cmd *cobra.Command, challenge *api.Challenge, key ed25519.PrivateKey) (api.Submission, error) {
	reports, err := a.measure(cmd.Context(), cmd, prover.Prover{}, challenge, key, func(err error) { fmt.Fprintln(cmd.ErrOrStderr(), "regioncheck:", err) })
	return api.Submission{Token: challenge.Token, Reports: reports, WithEvidence: true}, err
}

// answer prints a verdict, and returns errNo unless it is CONFIRMED, clear of any zones, and has no doubt against it.
func (a *app) answer(cmd *cobra.Command, service *client.Client, verdict *api.Verdict) error {
	outOfZones := decision.ClearOfZones(&verdict.Finding, verdict.Zones != nil && verdict.Zones.ByDevice)
	doubted := decision.ConfirmedDoubt(&verdict.Finding, verdict.Device) != ""
	return cmp.Or(a.printVerdict(cmd, service, verdict), noUnless(verdict.Outcome == api.Confirmed && outOfZones && !doubted))
}
