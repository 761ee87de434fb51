package store

import (
	"cmp"
	"math"
	"slices"

	"regioncheck/internal/ledger/entry"
)

// Latest is Read from the newest verdict back. Its After and Next are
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
func (r *reader) readBack(first uint64) error {
	c := r.verdicts
	if !c.seekBefore(r.page.Next) {
		return nil
	}
	ranges, err := r.rangesWithin(first, c.seq())
	if err != nil {
		return err
	}
	for _, each := range slices.Backward(ranges) {
		r.page.Next = each.most + 1
		if r.query.Subject != "" {
			err = r.readSubject(each.least, each.most)
		} else {
			for valid := c.seekBefore(r.page.Next); err == nil && valid && c.seq() >= each.least && r.hasRoom(); valid = c.previous() {
				err = r.take()
			}
		}
		if r.page.More = c.seekBefore(r.page.Next) && c.seq() >= each.least; err != nil || r.page.More {
			return err
		}
	}
	return nil
}
