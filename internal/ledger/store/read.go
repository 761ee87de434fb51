package store

import (
	"bytes"
	"cmp"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/protocol/redaction"
)

// A page ends after this many bytes of verdicts, or stretches of subjects.
const (
	pageBytes     = 2 << 20
	pageStretches = 8192
)

// steadily runs a read of the index and the log until the snapshot has not changed under it.
func (s *Store) steadily(read func(*Snapshot) error) error {
	for {
		snap := s.Snapshot()
		if err := read(snap); s.Snapshot().Index == snap.Index {
			return err
		}
	}
}

// Head returns the end of a tenant's chain.
func (s *Store) Head(tenant string) (entry.Head, error) {
	var h entry.Head
	err := s.steadily(func(snap *Snapshot) error {
		expiry := s.removals.Expiry(tenant)
		// The time is read first, so that no verdict after the head is earlier.
		applied := s.Applied()
		h = entry.Head{Seq: snap.heads[tenant].seq, Chain: snap.heads[tenant].chain, TimeMs: applied.TimeMs, Expired: expiry.UpTo, ExpiredChain: expiry.Chain}
		h.Floor = applied.floor()
		return s.scanVerdicts(tenant, snap, func(c *cursor) error {
			if !c.seekLast() {
				return nil
			}
			if h.Seq, h.Chain = c.seq(), c.chain(c.i); c.index > applied.Index {
				h.TimeMs = c.timeMs
			}
			return nil
		})
	})
	return h, err
}

// Read returns a page of a tenant's verdicts. It does not wait.
func (rs Reads) Read(q entry.Query) (entry.Page, error) {
	s := rs.store
	expired := s.removals.Expiry(q.Tenant).UpTo
	for packed := (reader{Reads: rs, query: q, expired: expired, page: entry.Page{Next: max(q.After, expired)}}); ; {
		snap := s.Snapshot()
		if err := packed.readPacks(snap); err != nil || packed.page.More {
			return packed.page, err
		}
		r := packed
		err := s.scanVerdicts(q.Tenant, snap, func(c *cursor) error {
			r.verdicts = c
			return rs.inLog(r.read)
		})
		if s.Snapshot().Index == snap.Index {
			return r.page, err
		}
	}
}

// reader fills one page. Its Next is the last sequence number it has dealt with.
type reader struct {
	Reads
	query    entry.Query
	verdicts *cursor
	last     uint64 // the last sequence number within the query's times, in the epoch at hand
	expired  uint64 // the last sequence number that is no longer retained
	page     entry.Page
	bytes    int
	back     bool // it reads from the newest
	cost     int  // in blocks of packs
	// enteredPacksAt is page.Next as it was before the first pack.
	enteredPacksAt uint64
}

func (r *reader) read() error {
	if !r.verdicts.seekLast() {
		return nil
	}
	for end := r.verdicts.seq(); r.page.Next < end; {
		epochEnd, err := r.narrow(end)
		if err == nil {
			err = r.readRange()
		}
		if r.page.More = r.page.Next < r.last; err != nil || r.page.More || epochEnd == end {
			return err
		}
		r.page.Next = epochEnd
	}
	return nil
}

func (r *reader) readRange() (err error) {
	if r.query.Subject != "" {
		return r.readSubject(r.page.Next+1, r.last)
	}
	for valid := r.verdicts.seek(r.page.Next + 1); err == nil && valid && r.wantsMore(); valid = r.verdicts.next() {
		if err = r.verdicts.readAhead(); err == nil {
			err = r.take()
		}
	}
	return err
}

func (r *reader) wantsMore() bool { return r.page.Next < r.last && r.hasRoom() }

func (r *reader) hasRoom() bool {
	return r.bytes < min(pageBytes, cmp.Or(r.query.Bytes, pageBytes)) && (r.query.Limit <= 0 || len(r.page.Saved) < r.query.Limit)
}

// take adds the verdict under the cursor.
func (r *reader) take() error {
	v, _, err := r.verdicts.verdict()
	if err == nil {
		r.add(v.Saved, v.Subject)
	}
	return err
}

func (r *reader) add(saved entry.Saved, subject string) {
	r.page.Next, r.bytes = saved.Seq, r.bytes+len(saved.Body)+128
	// The index holds only a short hash of a subject, and a redacted verdict is nobody's.
	shown, kept := r.store.shown(pack.Verdict{Saved: saved, Subject: subject})
	if kept && bytes.Contains(shown.Body, []byte(r.query.Context)) && (r.query.Subject == "" || r.query.Subject == subject && !redaction.Is(shown.Body)) {
		r.page.Saved = append(r.page.Saved, shown)
	}
}
