package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client/operator"
)

func (a *app) statusCommand() *cobra.Command {
	return addPeopleFlag(&cobra.Command{
		Use:   "status [NODE...]",
		Short: "Show the cluster, or whether some nodes are safe to stop",
		Long: `Show the cluster. The exit code is 3 if a node that should be working is not.

Given nodes, or patterns such as 'abq-*', say whether they can be stopped together: the ledger keeps
a majority, a coordinator stays ready, and every region stays surrounded, keeps a verifier inside and keeps
nine tenths of its confirmed share. The exit code is 3 if not.`,
		Example: "  regioncheck status\n  regioncheck status l2 && systemctl restart regioncheck-ledger",
		RunE: a.inEveryCell(func(a *app, cmd *cobra.Command, args []string, service *operator.Client) error {
			if len(args) > 0 {
				impact, err := impactOf(cmd, service, args...)
				if err != nil {
					return err
				}
				return cmp.Or(a.print(cmd, impact, func(w io.Writer) { writeImpact(w, impact) }), noUnless(impact.Safe))
			}
			status, err := service.Status(cmd.Context())
			if err != nil {
				return err
			}
			return cmp.Or(a.print(cmd, status, func(w io.Writer) { writeStatus(w, status) }), noUnless(healthy(status)))
		}, ownNodes),
	})
}

// healthy leaves out the regions: a tenant can upload one that no fleet surrounds.
func healthy(s api.Status) bool {
	return len(s.RunningTwice) == 0 && len(s.ToRedo) == 0 && len(s.LostBorders) == 0 && len(s.Troubles) == 0 &&
		!slices.ContainsFunc(s.Replicas, func(r api.ReplicaStatus) bool { return r.Problem+r.ArchiveProblem != "" || len(r.Unheard) > 0 }) &&
		!slices.ContainsFunc(s.Coordinators, func(c api.CoordinatorStatus) bool { return !c.Ready }) &&
		!slices.ContainsFunc(s.Verifiers, func(v api.VerifierStatus) bool {
			return !v.Draining && (!v.InService || slices.ContainsFunc(v.Problems, failed))
		})
}

func failed(p api.RouteProblem) bool { return p.Cause != api.RouteUntested }

func writeStatus(w io.Writer, s api.Status) {
	fmt.Fprintln(w, "REPLICA\tADDRESS\tSTATE\tLAG\tVERDICTS\tDISK\tVERSION\tSAFE TO STOP")
	for _, r := range s.Replicas {
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%d\t%.1f GB\t%s\t%s\n",
			r.Name, r.Address, replicaState(r), r.Lag, r.Verdicts, float64(r.DiskBytes)/1e9, cell(r.Version), yesNo(r.SafeToStop))
	}
	fmt.Fprintln(w, "\nCOORDINATOR\tADDRESS\tSTATE\tVERSION\tSAFE TO STOP")
	for _, c := range s.Coordinators {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", c.Name, c.Address, cmp.Or(c.Problem, "ready"), cell(c.Version), yesNo(c.SafeToStop))
	}
	fmt.Fprintln(w, "\nZONE\tNODES\tSAFE TO LOSE")
	for _, z := range s.Zones {
		fmt.Fprintf(w, "%s\t%s\t%s\n", cmp.Or(z.Name, "(none)"), strings.Join(z.Nodes, ", "),
			strings.TrimSuffix(yesNo(z.SafeToLose)+": "+strings.Join(z.Reasons, "; "), ": "))
	}
	if t := s.FailureTolerance; t != nil {
		fmt.Fprintf(w, "\nChecks go on if %d more of the replicas fail, and %d more of the coordinators.\n", t.Replicas, t.Coordinators)
	}
	out := slices.DeleteFunc(slices.Clone(s.Verifiers), func(v api.VerifierStatus) bool { return v.InService })
	fmt.Fprintf(w, "\n%d of %d verifiers are in service, as %s sees them.\n", len(s.Verifiers)-len(out), len(s.Verifiers), s.Coordinator)
	if len(out) > 0 {
		writeVerifiers(w, out)
	}
	writeRouteProblems(w, s.Verifiers)
	writeUnstamped(w, s.Verifiers)
	writeUpgrade(w, s)
	for _, trouble := range s.Troubles {
		fmt.Fprintf(w, "\n%s: %s.\n", trouble.Node, trouble.Problem)
	}
	if len(s.RunningTwice) > 0 {
		fmt.Fprintf(w, "\nRunning twice, so find each copy and stop it: %s.\n", strings.Join(s.RunningTwice, ", "))
	}
	if len(s.ToRedo) > 0 {
		fmt.Fprintf(w, "\nLost in a recovery and not yet made again, for the reason in the coordinators' logs: %s.\n", strings.Join(s.ToRedo, "; "))
	}
	if lost := slices.Concat(s.LostBorders, s.LostEdits); len(lost) > 0 {
		fmt.Fprintf(w, "\nLost in a recovery:\n  %s\n", strings.Join(lost, "\n  "))
	}
	if len(s.Unsurrounded) > 0 {
		fmt.Fprintf(w, "\nNot surrounded, so nobody can be confirmed there: %s.\n", strings.Join(s.Unsurrounded, ", "))
	}
	if len(s.Unanchored) > 0 {
		fmt.Fprintf(w, "\nNo verifier inside, so nobody can be confirmed there without a waiver: %s.\n", strings.Join(s.Unanchored, ", "))
	}
	if len(s.RestingOnOne) > 0 {
		fmt.Fprintf(w, "\nEvery proof would rest on one verifier, so nobody can be confirmed there without a waiver: %s.\n", strings.Join(s.RestingOnOne, ", "))
	}
	if len(s.Losses) > 0 {
		fmt.Fprintln(w, "\nLOST COVERAGE\tAREA CONFIRMED NOW\tWITH EVERY VERIFIER")
	}
	for _, loss := range s.Losses {
		fmt.Fprintf(w, "%s\t%.0f%%\t%.0f%%\n", loss.Region, 100*loss.After, 100*loss.Before)
	}
}

// writeRouteProblems lists each route that fails, and counts those that could not be tested.
func writeRouteProblems(w io.Writer, verifiers []api.VerifierStatus) {
	heading, untested := "\nPROVERS CANNOT USE\tBY\tSTILL PICKED\tCAUSE\n", map[string]int{}
	for _, v := range verifiers {
		for _, p := range v.Problems {
			if !failed(p) {
				untested[p.Route]++
				continue
			}
			fmt.Fprintf(w, "%s%s\t%s\t%s\t%s: %s\n", heading, v.Name, p.Route, yesNo(v.InService), p.Cause, cell(p.Detail))
			heading = ""
		}
	}
	for _, route := range slices.Sorted(maps.Keys(untested)) {
		fmt.Fprintf(w, "\nThis coordinator has no network for %s, so that is untested for %d of the verifiers.\n", route, untested[route])
	}
}

func writeUnstamped(w io.Writer, verifiers []api.VerifierStatus) {
	var names []string
	for _, v := range verifiers {
		if v.Unstamped {
			names = append(names, v.Name)
		}
	}
	if len(names) > 0 {
		fmt.Fprintf(w, "\nNo usable packet stamps, so round trips are longer and fewer provers are confirmed (see docs/time.md): %s.\n", strings.Join(names, ", "))
	}
}

func replicaState(r api.ReplicaStatus) string {
	state := cmp.Or(r.Problem, "follower")
	if r.Leader {
		state = cmp.Or(r.Problem, "leader")
	}
	if r.Suspended && !strings.HasPrefix(state, "suspended") {
		state += "; suspended"
	}
	if len(r.Unheard) > 0 {
		state += "; does not hear " + strings.Join(r.Unheard, ", ")
	}
	if r.ArchiveProblem != "" {
		state += "; " + strings.Join(strings.Fields(r.ArchiveProblem), " ")
	}
	return state
}
