package admin

import (
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/enrol"
)

// silentAfter is time for a node to try several coordinators that do not answer.
const silentAfter = 30 * time.Second

// lastReport returns the latest that any coordinator has had from a node.
func (v *view) lastReport(name string) (last enrol.Report, found bool) {
	for _, heard := range v.heard {
		if report, has := heard.Reports[name]; has && (!found || report.AgeMs < last.AgeMs) {
			last, found = report, true
		}
	}
	return last, found
}

// eachNode yields every node's name, and whether it is seen to run.
func (v *view) eachNode(yield func(name string, running bool) bool) {
	for _, r := range v.Replicas {
		if !r.Outside && !yield(r.Name, r.Up) {
			return
		}
	}
	for _, c := range v.Coordinators {
		if !yield(c.Name, c.Ready) {
			return
		}
	}
	for _, verifier := range v.Verifiers {
		if !yield(verifier.Name, verifier.Up) {
			return
		}
	}
}

// troubles names the running nodes that report a failure or nothing at all, or that lose their notes.
func (v *view) troubles() (troubles []api.NodeTrouble) {
	listened := !slices.ContainsFunc(v.heard, func(h enrol.Heard) bool { return h.ForMs < silentAfter.Milliseconds() })
	for name, running := range v.eachNode {
		report, found := v.lastReport(name)
		switch silent := !found || report.AgeMs > silentAfter.Milliseconds(); {
		case running && silent && listened:
			troubles = append(troubles, api.NodeTrouble{
				Node: name, Problem: "checks in with no coordinator, so it hears of no revocation: see its log, and replace it if it knows none that is left",
			})
		case running && !silent && report.Failing != "":
			troubles = append(troubles, api.NodeTrouble{Node: name, Problem: report.Failing})
		case running && enrol.LosesNotes(v.snapshot, name):
			troubles = append(troubles, api.NodeTrouble{Node: name, Problem: "has started twice on the same copy of its credentials folder, " +
				"so it loses the notes that would reveal a rollback: keep that folder on a disk that lasts, and restart it there twice"})
		}
	}
	return troubles
}

// strandedWithout names the nodes that might never check in again if those nodes left. Those that have been heard
// lately are about to learn of another. Those that are off will not.
func (v *view) strandedWithout(leavers []string, knows func(name string) []string) (learning, off []string) {
	for name, running := range v.eachNode {
		if slices.Contains(leavers, name) || slices.ContainsFunc(v.Coordinators, func(c api.CoordinatorStatus) bool { return c.Name == name }) {
			continue
		}
		report, found := v.lastReport(name)
		running = running || found && report.AgeMs <= silentAfter.Milliseconds()
		switch safe := slices.ContainsFunc(v.Coordinators, func(c api.CoordinatorStatus) bool {
			return !slices.Contains(leavers, c.Name) && c.Ready && slices.Contains(knows(name), c.Address)
		}); {
		case !safe && running:
			learning = append(learning, name)
		case !safe:
			off = append(off, name)
		}
	}
	return learning, off
}

// knownBy returns the coordinators' addresses that a node has saved.
func (v *view) knownBy(name string) []string {
	if node, found := enrol.Nodes.Get(v.snapshot, name); found {
		return node.Knows
	}
	return nil
}

// strandingHarm says why the removal of a proposal's coordinators would be refused, if it would. One that waits for a new
// coordinator is judged once that works.
func (v *view) strandingHarm(p api.Proposal) string {
	if v.startsCoordinator(p) || !slices.ContainsFunc(v.Coordinators, func(c api.CoordinatorStatus) bool { return slices.Contains(p.Stop, c.Name) }) {
		return ""
	}
	if _, off := v.strandedWithout(p.Stop, v.knownBy); len(off) > 0 {
		return strands(off)
	}
	return ""
}

func strands(off []string) string {
	return "these nodes, which are off, would know no working coordinator: " + some(off)
}

// refuseStranding keeps a coordinator until every node has saved the address of one that stays.
func (v *view) refuseStranding(leaver string) error {
	learning, off := v.strandedWithout([]string{leaver}, v.knownBy)
	switch {
	case len(off) > 0:
		return api.Refuse(api.CodeConflict, "without %s, %s. Start or remove them first, or use --force and replace them", leaver, strands(off))
	case len(learning) > 0:
		return api.RetryLater(api.CodeUnavailable, time.Second, "waiting for "+some(learning)+" to hear from "+leaver+" of a coordinator that stays")
	}
	return nil
}
