package removal

import (
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger/entry"
)

var keyHistories = version.Since(version.V4, "servers' keys that name their history")

// A Moment is when a watched server got its key, or when a change ended that. In is 0 for one from before cluster version 4.
type Moment struct {
	In   entry.History
	AtMs int64
}

// HistoryNow returns the In of a change's Moment.
func HistoryNow(tx *catalog.Tx) entry.History {
	if !keyHistories.On(tx.Version()) {
		return 0
	}
	return lastHistory(tx.Snapshot())
}

// lastHistory counts any founding as 1, as a removal does.
func lastHistory(snapshot *catalog.Snapshot) entry.History {
	last := entry.History(1)
	for _, start := range snapshot.Timeline().Starts() {
		last = max(last, start.Begins)
	}
	return last
}

// Covers reports whether a change that was lost came after a key that the catalog has.
//
// A restore or a force keeps only the start of a history. So a change that it lost came after every key of that history and of
// earlier ones, and before every key of a later one, whatever the clocks said. Dates decide only if a history is not known,
// or if the ledger went on without a later one, as after an accepted rollback.
func (lost Moment) Covers(key Moment, snapshot *catalog.Snapshot) bool {
	if lost.In == 0 || key.In == 0 || lastHistory(snapshot) <= lost.In {
		return key.AtMs <= lost.AtMs
	}
	return key.In <= lost.In
}
