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

// troubles names the running nodes that report a failure, or nothing at all.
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
		}
	}
	return troubles
}

// strandedWithout names the nodes that might never check in again if that coordinator left.
// Nothing is known of one that has been off for as long as the coordinators have run.
func (v *view) strandedWithout(leaver string) (names []string) {
	for name, running := range v.eachNode {
		if slices.ContainsFunc(v.Coordinators, func(c api.CoordinatorStatus) bool { return c.Name == name }) {
			continue
		}
		report, found := v.lastReport(name)
		if (running || found) && !slices.ContainsFunc(v.Coordinators, func(c api.CoordinatorStatus) bool {
			return c.Name != leaver && c.Ready && slices.Contains(report.Coordinators, c.Address)
		}) {
			names = append(names, name)
		}
	}
	return names
}
