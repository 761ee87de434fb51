package store

import (
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// readSubject takes the verdicts of the query's subject between two sequence numbers, in the reader's direction.
// It moves the page's Next past all that it has looked at.
func (r *reader) readSubject(least, most uint64) error {
	tenant, wanted := r.query.Tenant, hashSubject([]byte(r.query.Subject))
	return scan(r.store.index, tenantKey(nil, tableSubjects, tenant, 0), tenantKey(nil, tableSubjects, tenant, math.MaxUint64), func(spans *pebble.Iterator) error {
		for n := 0; n < pageStretches && least <= most; n++ {
			s, err := r.nextStretch(spans, least, most)
			if err != nil || s.count() == 0 {
				return err
			}
			for i := range r.inOrder(s.count()) {
				seq := s.first + uint64(i)
				if s.subject(i) != wanted || seq < least || seq > most {
					continue
				}
				if !r.hasRoom() || !r.verdicts.seek(seq) {
					return nil
				}
				if err := r.take(); err != nil {
					return err
				}
			}
			if r.back {
				r.page.Next = max(s.first, least)
				most = r.page.Next - 1
			} else {
				r.page.Next = min(s.last(), most)
				least = r.page.Next + 1
			}
		}
		return nil
	})
}

// nextStretch returns the span that has the reader's next number, or else the run that has its next verdict.
func (r *reader) nextStretch(spans *pebble.Iterator, least, most uint64) (stretch, error) {
	seq := least
	if r.back {
		seq = most
	}
	if spans.SeekGE(tenantKey(nil, tableSubjects, r.query.Tenant, seq)) {
		if s := stretchUpTo(lastNumber(spans.Key()), spans.Value()); s.first <= seq {
			return s, nil
		}
	}
	if r.back {
		r.verdicts.seekBefore(seq + 1)
	} else {
		r.verdicts.seek(seq)
	}
	return r.verdicts.stretch, spans.Error()
}
