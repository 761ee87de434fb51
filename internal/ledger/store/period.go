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
		r.last = r.lastThat(end, func(v *run) bool { return v.timeMs < r.query.ToMs })
	}
	r.page.Next = r.lastThat(r.last, func(v *run) bool { return v.timeMs < r.query.FromMs })
	return end, nil
}

// A seqRange includes both its ends.
type seqRange struct{ least, most uint64 }

// rangesWithin returns, in order, the ranges from first to end that the query's times select. It leaves the page as it is.
func (r *reader) rangesWithin(first, end uint64) (ranges []seqRange, err error) {
	scout := *r
	for done := first - 1; done < end; {
		scout.page.Next = done
		if done, err = scout.narrow(end); err != nil {
			return nil, err
		}
		if scout.page.Next < scout.last {
			ranges = append(ranges, seqRange{scout.page.Next + 1, scout.last})
		}
	}
	return ranges, nil
}

// epochEnd returns the last number in the epoch of the next verdict.
func (r *reader) epochEnd(end uint64) (uint64, error) {
	if !r.verdicts.seek(r.page.Next + 1) {
		return end, nil
	}
	err := scan(r.store.index, numberKey(tableEpoch, r.verdicts.index), numberKey(tableEpoch, math.MaxUint64), func(epochs *pebble.Iterator) error {
		if epochs.First() {
			end = r.lastThat(end, func(v *run) bool { return v.index < lastNumber(epochs.Key()) })
		}
		return nil
	})
	return end, err
}

// lastThat returns the number of the last verdict whose run satisfies early, searching from the page's Next up to most. It
// bisects, and allows for the jump in numbers at a restore.
func (r *reader) lastThat(most uint64, early func(*run) bool) uint64 {
	lo, hi := r.page.Next, most
	for c := r.verdicts; lo < hi; {
		if middle := lo + (hi-lo+1)/2; c.seek(middle) && c.seq() <= hi && early(&c.run) {
			lo = c.seq()
		} else {
			hi = middle - 1
		}
	}
	return lo
}
