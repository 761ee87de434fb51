package serving

import (
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/excuse"
)

// An UndoneExcuse is as wrong clocks dated it, from WrongFromMs to WrongToMs. They went back to BackMs.
type UndoneExcuse struct {
	excuse.Excuse
	BackMs, WrongFromMs, WrongToMs int64
}

// Undone returns a tenant's excuses that a correction has cut short, as they were before.
func Undone(snapshot *catalog.Snapshot, tenant string) (all []UndoneExcuse) {
	for _, o := range pastOutages.All(snapshot, "") {
		for _, e := range o.excuses(tenant) {
			if o.Undone != (correction{}) {
				all = append(all, UndoneExcuse{e, o.Undone.BackMs, o.Undone.FromMs, o.Undone.ToMs})
			}
		}
	}
	return all
}

// EpochMs returns when an epoch of the ledger's time was first noted, or 0 unless it is the latest and followed another.
func EpochMs(snapshot *catalog.Snapshot, epoch uint64) int64 {
	if noted, found := notedTerms.Get(snapshot, uptimeID); found && noted.Epoch == epoch {
		return noted.EpochMs
	}
	return 0
}
