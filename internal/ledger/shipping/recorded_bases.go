package shipping

import (
	"slices"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/store"
)

// Under an object lock, something from before a new leader's first base is left for a whole lock period. So the ledger records
// which earlier base each removal needs. That is a fact about the log: the new leader still checks it against its own listing.

var recordedBases = version.Since(version.V5, "purges under an object lock that outlast a change of leader")

// mostRecordedBases bounds the record. Beyond it, later removals share the last base, and so wait longer after a change of leader.
const mostRecordedBases = 32

// noteRecordedBases is notePurged for earlier leaders' bases. One that is past this writer's says nothing, since the pieces
// between the two are still needed, and so are not among those that are left.
func (w *Writer) noteRecordedBases(left objects) error {
	record, _, err := w.leader.Store.ArchiveRecord()
	for _, base := range record.Bases {
		if base.Last <= w.compaction.base.last && !w.anyBefore(left, base.Last) {
			w.notePurgedTo(base)
		}
	}
	return err
}

// RecordBase adds the present base to the record if it is the first after a removal. It belongs to the goroutine of Compact.
func (w *Writer) RecordBase(r *store.ArchiveRecord) {
	present := w.compaction.base
	if present == nil || !recordedBases.On(w.leader.Store.Applied().Version) {
		return
	}
	bases, recordedRev := r.Bases, uint64(0)
	if len(bases) > 0 {
		recordedRev = bases[len(bases)-1].Rev
	}
	if !w.removedBetween(recordedRev, present.rev) {
		return
	}
	for len(bases) > 1 && bases[1].Rev <= w.Purged() {
		bases = bases[1:]
	}
	r.Bases = slices.Concat(bases[:min(len(bases), mostRecordedBases-1)], []store.Base{{Last: present.last, Rev: present.rev}})
}
