package store

import (
	"cmp"
	"math"

	"regioncheck/internal/ledger/entry"
)

// Latest is Read from the newest verdict back, without the query's times. Its After and Next are
// numbers to read before, and zero means the end.
func (rs Reads) Latest(q entry.Query) (entry.Page, error) {
	s := rs.store
	var r reader
	var packed *Snapshot
	expired := s.removals.Expiry(q.Tenant).UpTo
	err := s.steadily(func(snap *Snapshot) error {
		return s.scanVerdicts(q.Tenant, snap, func(c *cursor) error {
			r, packed = reader{Reads: rs, query: q, verdicts: c, back: true, expired: expired, page: entry.Page{Next: cmp.Or(q.After, math.MaxUint64)}}, snap
			return rs.inLog(func() error { return r.readBack(snap.heads[q.Tenant].seq + 1) })
		})
	})
	if err == nil {
		err = r.readPacks(packed)
	}
	r.page.More = r.page.More && r.page.Next > expired+1
	return r.page, err
}

// readBack reads the index as far back as first.
func (r *reader) readBack(first uint64) (err error) {
	switch c := r.verdicts; {
	case !c.seekBefore(r.page.Next):
	case r.query.Subject != "":
		err = r.readSubject(first, c.seq())
	default:
		for valid := true; err == nil && valid && r.hasRoom(); valid = c.previous() {
			err = r.take()
		}
	}
	r.page.More = r.verdicts.seekBefore(r.page.Next)
	return err
}
