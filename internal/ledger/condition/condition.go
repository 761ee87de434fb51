// Package condition puts a replica's state into the words that status, the console and the command line all use.
package condition

import (
	"cmp"

	"regioncheck/api"
	"regioncheck/internal/ledger"
)

// Replica describes a member of a ledger with that leader.
func Replica(m ledger.Member, leader string) api.ReplicaStatus {
	status := api.ReplicaStatus{
		Name: m.Name, Address: m.Addr, Up: m.Up, Leader: m.Name == leader, Learner: m.Learner, Suspended: m.Suspended, Problem: m.Problem,
		Lag: m.Lag, Verdicts: m.Verdicts, DiskBytes: m.DiskBytes, ArchiveProblem: m.ArchiveProblem,
	}
	if m.Up {
		status.Version = m.Release
	}
	switch {
	case !m.Up:
		status.Problem = cmp.Or(m.Problem, "does not answer")
	case m.Problem != "":
	case len(m.Waiting) > 0:
		status.Problem = m.WaitsFor()
	case m.Recovering || m.Learner:
		status.Problem = "catching up"
	}
	return status
}
