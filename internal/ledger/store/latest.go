package store

import (
	"math"

	"github.com/cockroachdb/pebble/v2"

	"regioncheck/internal/ledger/entry"
)

// Latest is Read from the newest verdict back, without the query's times. Its After and Next are
// numbers to read before, and zero means the end.
func (s *Store) Latest(q entry.Query) (page entry.Page, err error) {
	if q.After == 0 {
		q.After = math.MaxUint64
	}
	err = s.scanVerdicts(q.Tenant, func(it *pebble.Iterator) (err error) {
		r := reader{store: s, query: q, verdicts: it, page: entry.Page{Next: q.After}}
		if q.Subject != "" {
			err = scan(s.index, []byte{tableSubject}, []byte{tableSubject + 1}, r.readSubjectBack)
		} else {
			for valid := r.seekBefore(); err == nil && valid && r.hasRoom(); valid = it.Prev() {
				err = r.take()
			}
		}
		if page = r.page; err == nil {
			page.More = r.seekBefore()
		}
		return err
	})
	return page, err
}

func (r *reader) seekBefore() bool {
	return r.verdicts.SeekLT(verdictKey(nil, r.query.Tenant, r.page.Next))
}

func (r *reader) readSubjectBack(subjects *pebble.Iterator) error {
	for spans := 0; spans < pageSpans && r.seekBefore(); spans++ {
		from := lastNumber(r.verdicts.Key())
		start := from &^ (1<<spanBits - 1)
		subjects.SetBounds(subjectKey(nil, r.query.Tenant, r.query.Subject, start), append(subjectKey(nil, r.query.Tenant, r.query.Subject, from), 0))
		for subjects.Last(); subjects.Valid(); subjects.Prev() {
			if !r.hasRoom() || !r.seek(lastNumber(subjects.Key())) {
				return nil
			}
			if err := r.take(); err != nil {
				return err
			}
		}
		if err := subjects.Error(); err != nil {
			return err // the next seek would clear it
		}
		r.page.Next = max(start, 1)
	}
	return nil
}
