package store

import (
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// A query's times select a range of sequence numbers in each epoch, since within one the time
// never decreases. A new epoch can set it back.

// narrow skips the verdicts of the next one's epoch that are too early, and sets last to the last that is
// not too late. It returns the last number of that epoch. end is the tenant's last.
func (r *reader) narrow(end uint64) (_ uint64, err error) {
	if r.last = end; r.query.FromMs == 0 && r.query.ToMs == 0 {
		return end, nil
	}
	if end, err = r.epochEnd(end); err != nil {
		return 0, err
	}
	if r.last = end; r.query.ToMs != 0 {
		if r.last, err = r.lastThat(end, func(v row) bool { return v.timeMs < r.query.ToMs }); err != nil {
			return 0, err
		}
	}
	r.page.Next, err = r.lastThat(r.last, func(v row) bool { return v.timeMs < r.query.FromMs })
	return end, err
}

// epochEnd returns the last number in the epoch of the next verdict.
func (r *reader) epochEnd(end uint64) (uint64, error) {
	if !r.seek(r.page.Next + 1) {
		return end, r.verdicts.Error()
	}
	first, err := decodeRow(r.verdicts.Value())
	if err != nil {
		return 0, err
	}
	err = scan(r.store.index, numberKey(tableEpoch, first.index), numberKey(tableEpoch, math.MaxUint64), func(epochs *pebble.Iterator) (err error) {
		if epochs.First() {
			end, err = r.lastThat(end, func(v row) bool { return v.index < lastNumber(epochs.Key()) })
		}
		return err
	})
	return end, err
}

// lastThat returns the number, from the page's Next up to most, of the last verdict that is early.
// It bisects, and numbers jump at a restore.
func (r *reader) lastThat(most uint64, early func(row) bool) (uint64, error) {
	lo, hi := r.page.Next, most
	for lo < hi {
		middle := lo + (hi-lo+1)/2
		if !r.seek(middle) {
			return 0, r.verdicts.Error()
		}
		v, err := decodeRow(r.verdicts.Value())
		if err != nil {
			return 0, err
		}
		if seq := lastNumber(r.verdicts.Key()); seq <= hi && early(v) {
			lo = seq
		} else {
			hi = middle - 1
		}
	}
	return lo, nil
}
