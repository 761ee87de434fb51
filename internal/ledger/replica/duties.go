package replica

import (
	"time"

	"regioncheck/internal/ledger/placement"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/upkeep"
)

// This file feeds placement's rule for a leader that cannot do one of its jobs.

func (r *Replica) announcesDuties() bool {
	return upkeep.AnnouncedDuties.On(r.cfg.Identity.Version.Active())
}

// unable returns what this replica could not do if it led. It is for the node's turn.
func (e *engine) unable() placement.Duties {
	duties := e.upkeep.Unable(e.status.Leader)
	if e.repairer.problem() != "" {
		duties |= placement.ReadLog
	}
	if !e.announcesDuties() { // Every peer would seem able, and the lead would go round for as long as the bucket is down.
		duties &^= placement.UseArchive
	}
	return duties
}

// withoutDuties makes an announcement that cluster version 4 can read. There a replica with a damaged log says that it is unfit.
func withoutDuties(b *rpc.Announcement) {
	if b.Measured.Unable&placement.ReadLog != 0 {
		b.Measured.Fit = false
	}
	b.Measured.Unable = 0
	b.FirstUnshipped = 0
}

// seekRelief hands the lead to a replica that can do more of a leader's jobs, if that is due, and reports whether it did.
func (e *engine) seekRelief(now time.Time, unable placement.Duties, ranked []placement.Candidate) bool {
	for _, heir := range e.relief.Heirs(now, unable, ranked) {
		if e.node.HandOverTo(heir) {
			e.relief.Handed(now)
			e.metrics.moves.Inc()
			e.cfg.Log.Warn("handing the lead to a replica that can do what this one cannot", "to", heir, "cannot", unable.String())
			return true
		}
	}
	return false
}

// leadersWord is upkeep's.
func (e *engine) leadersWord() upkeep.LeadersWord {
	status := e.currentStatus()
	for _, b := range e.measured.leaders() {
		if b.Cluster == status.Cluster && b.Term == status.Term {
			return upkeep.LeadersWord{FirstUnshipped: b.FirstUnshipped, Unable: b.Measured.Unable}
		}
	}
	return upkeep.LeadersWord{}
}
