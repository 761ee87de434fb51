package upkeep

import (
	"math"
	"time"

	"regioncheck/internal/base/version"
)

// An entry that is packed before it is shipped leaves a gap in the backup, and no later piece counts until there is a new base.
// Any replica may come to lead, so none packs an entry until the leader has announced that it is shipped.
// A backup that has stopped must neither keep erased data on the disks nor fill them, so that wait has two bounds.

// AnnouncedDuties is whether an announcement may say how far the backup goes, and what its replica could not do as the leader.
var AnnouncedDuties = version.Since(version.V5, "replicas that hold packing back for the backup, and take the lead from one that cannot use the archive")

const (
	// shippingPatience is how long packing waits for a backup that makes no progress.
	shippingPatience = 2 * backupLateAfter
	// unannouncedPatience takes its place in a follower that nobody can tell. It is enough for an epoch's first round.
	unannouncedPatience = 2 * shipEvery
	// noEntry is the first unshipped entry of a ledger that ships none.
	noEntry = math.MaxUint64
)

// A shippingWait belongs to the Packer's goroutine.
type shippingWait struct {
	// first is the first entry that the backup lacked at the last word of it, or 0.
	first uint64
	// since is when the backup was last known to move or to be complete, or could not yet have begun in this epoch.
	since time.Time
	epoch uint64
	// triedAt is the last value of first before which there was nothing to pack.
	triedAt uint64
}

// firstKept returns the first entry that must stay in the log for the backup's sake.
func (p *Packer) firstKept() uint64 {
	if !p.comparesWithBackup() {
		return noEntry
	}
	applied, w := p.store.Applied(), &p.shipping
	first, patience := p.backup.FirstUnshipped(), shippingPatience
	if !p.ledger.Status().Leader {
		first = p.peers.LeadersWord().FirstUnshipped
		if !AnnouncedDuties.On(applied.Version) {
			patience = unannouncedPatience
		}
	}
	if first != 0 && (first != w.first || first > applied.Index) {
		w.first = first
		w.since = time.Now()
	}
	if !p.comparison.compared() || w.epoch != applied.Epoch {
		w.epoch = applied.Epoch
		w.since = time.Now()
	}
	if time.Since(w.since) > patience || p.pastWaiting() >= 0 {
		return noEntry
	}
	return w.first
}
