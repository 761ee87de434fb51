package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/condition"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/pki/identity"
)

// replicaPatience is how long the replicas have to answer at all.
const replicaPatience = 3 * time.Second

// asReplica completes a command that talks to the ledger with a replica's
// credentials, and so works when there is no leader or coordinator.
func asReplica(command *cobra.Command, run func(cmd *cobra.Command, args []string, self entry.Replica, replicas *ledger.Client) error) *cobra.Command {
	dir := command.Flags().String("credentials", "", "a replica's credentials folder")
	needFlags(command, "credentials")
	command.RunE = func(cmd *cobra.Command, args []string) error {
		id, state, err := credentials.Load(*dir)
		if err != nil {
			return err
		}
		if id.Role != identity.Ledger {
			return fmt.Errorf("%s holds a %s's credentials, and this command needs a replica's", *dir, id.Role)
		}
		if expires := id.Certificate().NotAfter; time.Now().After(expires) {
			return fmt.Errorf("the certificate in %s expired on %s: use a running replica's folder, or 'regioncheck recover' if none is left",
				*dir, expires.Format(time.DateOnly))
		}
		addrs := append(slices.Collect(maps.Values(state.Cluster.Replicas)), state.Spec.Address)
		sockets.Names.Await(cmd.Context(), addrs)
		replicas := ledger.NewClient(id, addrs)
		defer replicas.Close()
		return run(cmd, args, entry.Replica{Name: id.Name, Addr: state.Spec.Address}, replicas)
	}
	return command
}

func replicaStatus(cmd *cobra.Command, replicas *ledger.Client) (ledger.Status, error) {
	ctx, cancel := context.WithTimeout(cmd.Context(), replicaPatience)
	defer cancel()
	return replicas.Status(ctx)
}

func (a *app) replicaStatusCommand() *cobra.Command {
	return asReplica(&cobra.Command{
		Use:     "status",
		Short:   "Ask each replica how it is, even when there is no leader",
		Long:    "Ask each replica how it is, even when there is no leader. The exit code is 3 if there is none, or if a replica reports a problem.",
		Example: "  regioncheck replica status --credentials /var/lib/regioncheck-ledger",
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, _ []string, _ entry.Replica, replicas *ledger.Client) error {
		status, err := replicaStatus(cmd, replicas)
		if err != nil {
			return err
		}
		well := status.Leader != "" && !slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Problem != "" || m.ArchiveProblem != "" })
		return cmp.Or(a.print(cmd, status, func(w io.Writer) {
			fmt.Fprintln(w, "REPLICA\tADDRESS\tSTATE\tLAG\tVERDICTS\tVERSION")
			for _, m := range status.Members {
				r := condition.Replica(m, status.Leader)
				state := replicaState(r)
				if m.Preferred {
					state += " (preferred)"
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%d\t%s\n", r.Name, r.Address, state, r.Lag, r.Verdicts, cell(r.Version))
			}
			if advice := wayOut(status); advice != "" {
				fmt.Fprintln(w, "\n"+advice)
			}
		}), noUnless(well))
	})
}

const afterLostMajority = "If they are lost or revoked, take 'regioncheck backup --survivor' and use 'regioncheck restore'"

func hasLeader(m ledger.Member) bool { return m.Leads || m.Led }

func mostVotersAnswer(members []ledger.Member) bool {
	var voters, up int
	for _, m := range members {
		if !m.Learner {
			voters++
		}
		if !m.Learner && m.Up {
			up++
		}
	}
	return 2*up > voters
}

// wayOut says how to end a stop that no replica's own problem explains.
func wayOut(status ledger.Status) string {
	switch {
	case slices.ContainsFunc(status.Members, hasLeader):
	case !mostVotersAnswer(status.Members):
		return "Too few replicas answer to elect a leader. Start more of them. " + afterLostMajority + "."
	case slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return len(m.Waiting) > 0 && m.Problem == "" }):
		return "Start the replicas that the others are waiting for. If they cannot return, see 'regioncheck replica force'."
	}
	return ""
}

// leadPatience is how long a replica has to take the lead.
const leadPatience = 10 * time.Second

func (a *app) replicaLeadCommand() *cobra.Command {
	var auto bool
	command := asReplica(&cobra.Command{
		Use:   "lead {NAME | --auto}",
		Short: "Choose the ledger's leader, or let the ledger choose",
		Long: `Choose the ledger's leader. The choice is kept: the lead leaves that replica only while it is down,
slow or cut off, and then returns. With --auto, the lead goes where verdicts are quickest, as it does
by default. The exit code is 3 if the replica has not taken the lead within 10 seconds.`,
		Example: "  regioncheck replica lead l2 --credentials /var/lib/regioncheck-ledger",
		Args: func(cmd *cobra.Command, args []string) error {
			if auto {
				return cobra.ExactArgs(0)(cmd, args)
			}
			return cobra.ExactArgs(1)(cmd, args)
		},
	}, func(cmd *cobra.Command, args []string, _ entry.Replica, replicas *ledger.Client) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), leadPatience)
		defer cancel()
		name := strings.Join(args, "")
		if err := replicas.Prefer(ctx, name); err != nil {
			return err
		}
		if auto {
			return a.say(cmd, map[string]string{"preferred": ""}, "The lead goes where verdicts are quickest.")
		}
		for sleep.For(ctx, 50*time.Millisecond) == nil {
			if status, _ := replicas.Status(ctx); status.Leader == name { // an error is no leader
				return a.say(cmd, map[string]string{"preferred": name}, "%s leads, and will whenever it is fit to.", name)
			}
		}
		return &exitError{code: exitNo, message: name + " is preferred, but is down, behind, slow or cut off: it will lead once it is fit to"}
	})
	command.Flags().BoolVar(&auto, "auto", false, "withdraw the choice")
	return command
}

// leaderLapse is longer than a leader outlasts its majority, or a follower its leader.
const leaderLapse = 6 * time.Second

// replicasToForce returns those that are stuck, once any leader has had time to lapse.
func replicasToForce(cmd *cobra.Command, replicas *ledger.Client) ([]ledger.Member, error) {
	for began := time.Now(); ; {
		last := time.Since(began) > leaderLapse
		status, err := replicaStatus(cmd, replicas)
		if err != nil {
			return nil, err
		}
		if stuck, err := stuckAmong(status.Members); err == nil || last {
			return stuck, err
		}
		if err := sleep.For(cmd.Context(), leaderLapse/30); err != nil {
			return nil, err
		}
	}
}

// stuckAmong refuses while any replica has a leader, even one that is out of reach from here. The replicas would refuse
// the force too, but a run without --accept-loss does not ask them.
func stuckAmong(members []ledger.Member) ([]ledger.Member, error) {
	tooFew := !mostVotersAnswer(members) && !slices.ContainsFunc(members, hasLeader)
	members = slices.DeleteFunc(members, func(m ledger.Member) bool { return m.Excluded })
	stuck := slices.DeleteFunc(slices.Clone(members), func(m ledger.Member) bool { return !m.Stuck() })
	if led := slices.IndexFunc(members, hasLeader); led >= 0 && len(stuck) > 0 {
		return nil, fmt.Errorf("nothing was changed: %s has a leader, so the ledger works, and %s catches up once it can reach that leader", members[led].Name, stuck[0].Name)
	}
	if tooFew && len(stuck) == 0 {
		return nil, fmt.Errorf("nothing was changed: fewer than a majority of the replicas answer. Start more of them. %s", afterLostMajority)
	}
	for i := range stuck { // A replica does not wait for a peer that answered it and has died since.
		for _, peer := range members {
			if !peer.Up && !peer.Learner && !slices.Contains(stuck[i].Waiting, peer.Name) {
				stuck[i].Waiting = append(stuck[i].Waiting, peer.Name)
			}
		}
	}
	return stuck, nil
}

func (a *app) replicaForceCommand() *cobra.Command {
	var accept bool
	var without givenUp
	command := asReplica(&cobra.Command{
		Use:   "force",
		Short: "Let restarted replicas go on without those that do not answer",
		Long: `Let restarted replicas go on without those that do not answer. A replica cannot tell whether its disk
has been rolled back, so it waits for the others. Verdicts and catalog changes that only the silent
replicas hold are lost. Verdicts that no replica or coordinator knows to be committed are set aside, and
never signed: if there are any, every coordinator must run or be given up by name. Every erasure on the
list of a replica that answers is applied. Open challenges expire and each tenant's sequence numbers
jump, so that nothing is given twice. A majority of the replicas must answer, and none may have a leader.
The command succeeds once they have elected one. Without --accept-loss, this only says who is waiting for whom,
and whether the archive's backup, a coordinator or a replica knows of entries that the force would give up.`,
		Example: "  regioncheck replica force --credentials /var/lib/regioncheck-ledger --accept-loss",
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, _ []string, _ entry.Replica, replicas *ledger.Client) error {
		stuck, err := replicasToForce(cmd, replicas)
		if err != nil {
			return err
		}
		lines := []string{"No replica is waiting for another."}
		if len(stuck) > 0 {
			lines = nil
		}
		var names []string
		for _, m := range stuck {
			state := "is waiting for"
			if names = append(names, m.Name); accept {
				state = "goes on without"
			}
			missing := m.Waiting
			if m.Damaged {
				missing = append(missing, "the damaged part of its log")
			}
			if m.HalfForced {
				missing = append(missing, "the coordinators' word on an unfinished force")
			}
			lines = append(lines, fmt.Sprintf("%s (%d verdicts on its disk) %s %s.", m.Name, m.Verdicts, state, strings.Join(missing, ", ")))
		}
		if len(stuck) > 0 {
			if err := cmp.Or(warnOfBackup(cmd, replicas), warnOfKnownLosses(cmd, replicas)); err != nil {
				return err
			}
		}
		if accept && len(names) > 0 {
			if err := force(cmd.Context(), replicas, names, without); err != nil {
				return err
			}
		}
		if err := a.say(cmd, stuck, "%s", strings.Join(lines, "\n")); err != nil || accept || len(stuck) == 0 {
			return err
		}
		return &exitError{code: exitNo, message: "nothing was changed: add --accept-loss to go on"}
	})
	command.Flags().BoolVar(&accept, "accept-loss", false, "go on, even though verdicts may be lost or set aside")
	without.add(command)
	return command
}

func force(ctx context.Context, replicas *ledger.Client, names []string, without givenUp) error {
	err := replicas.ForceRecovery(ctx, names, without)
	if unheard, ok := errors.AsType[ledger.UnheardError](err); ok {
		return cmp.Or(without.check(unheard, "run this again"), err)
	}
	return err
}

func warnOfKnownLosses(cmd *cobra.Command, replicas *ledger.Client) error {
	losses, err := replicas.ForeseeForce(cmd.Context())
	if len(losses.Overruled) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "These replicas have applied entries that a force gives up, and their verdicts may have been returned: %s. "+
			"To keep them, restore a backup of one of those instead.\n", strings.Join(losses.Overruled, ", "))
	}
	if losses.Lacked.Index > 0 {
		fmt.Fprintln(cmd.ErrOrStderr(), lackedAdvice("these replicas lack", losses.Lacked))
	}
	return err
}

func warnOfBackup(cmd *cobra.Command, replicas *ledger.Client) error {
	found, err := replicas.HearBackup(cmd.Context())
	switch {
	case found.HasMore():
		fmt.Fprintln(cmd.ErrOrStderr(), "The archive's backup has verdicts or changes that these replicas lack, and a force gives them up. "+
			"To keep them, restore the folder that 'regioncheck backup fetch' makes instead.")
	case !found.Read && found.Failure != "":
		fmt.Fprintf(cmd.ErrOrStderr(), "The archive's backup may have verdicts that these replicas lack, and could not be compared: %s\n", found.Failure)
	}
	return err
}
