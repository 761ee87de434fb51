package store

import (
	"bytes"
	"cmp"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/protocol/redaction"
	"regioncheck/internal/protocol/wire"
)

// A page ends after this many bytes of verdicts, or spans of the subject table.
const (
	pageBytes = 2 << 20
	pageSpans = 4096
)

// Has reports whether the challenge has a verdict. It may miss one that is packed and has expired.
func (s *Store) Has(id wire.ChallengeID) (bool, error) {
	if s.recent.lacks(id) {
		return false, nil
	}
	return get(s.index, idKey(make([]byte, 0, 1+len(id)), id), func([]byte) error { return nil })
}

// steadily runs a read of the index and the log until the snapshot has not changed under it.
func (s *Store) steadily(read func(*Snapshot) error) error {
	for {
		snap := s.Snapshot()
		if err := read(snap); s.Snapshot().Index == snap.Index {
			return err
		}
	}
}

// FindInLog returns the challenge's verdict, unless that is packed.
func (s *Store) FindInLog(id wire.ChallengeID) (saved entry.Saved, found bool, err error) {
	err = s.steadily(func(snap *Snapshot) error {
		saved, found = entry.Saved{}, false
		_, err := get(s.index, idKey(nil, id), func(key []byte) (err error) {
			if !snap.packed(key) {
				_, err = get(s.index, key, func(value []byte) error {
					whole, p, err := s.verdict(key, value)
					if err == nil {
						saved, found = s.shown(pack.Verdict{Saved: whole, Subject: p.Subject})
					}
					return err
				})
			}
			return err
		})
		return err
	})
	return saved, found, err
}

// verdict reads from the log the verdict that a row of the verdict table points to.
func (s *Store) verdict(key, value []byte) (saved entry.Saved, p entry.Proposal, err error) {
	v, err := decodeRow(value)
	if err != nil {
		return saved, p, err
	}
	encoded := make([]byte, v.size)
	if err := s.log.ReadAt(encoded, v.at); err != nil {
		return saved, p, damaged(v.index, err)
	}
	if disklog.Checksum(encoded) != v.sum {
		return saved, p, DamagedError{v.index}
	}
	p, _, err = entry.KindSaveV1.NextProposal(encoded) // A later kind only adds to the end.
	return entry.Saved{ID: p.ID, Tenant: p.Tenant, Seq: lastNumber(key), TimeMs: v.timeMs, Chain: v.chain, Body: p.Body}, p, err
}

// scanVerdicts gives use an iterator over a tenant's verdicts after the snapshot's.
func (s *Store) scanVerdicts(tenant string, snap *Snapshot, use func(*pebble.Iterator) error) error {
	return scan(s.index, verdictKey(nil, tenant, snap.heads[tenant].seq+1), verdictKey(nil, tenant, math.MaxUint64), use)
}

// Head returns the end of a tenant's chain.
func (s *Store) Head(tenant string) (entry.Head, error) {
	var h entry.Head
	err := s.steadily(func(snap *Snapshot) error {
		expiry := s.removals.Expiry(tenant)
		// The time is read first, so that no verdict after the head is earlier.
		applied := s.Applied()
		h = entry.Head{Seq: snap.heads[tenant].seq, Chain: snap.heads[tenant].chain, TimeMs: applied.TimeMs, Expired: expiry.UpTo, ExpiredChain: expiry.Chain}
		return s.scanVerdicts(tenant, snap, func(it *pebble.Iterator) error {
			if !it.Last() {
				return nil
			}
			v, err := decodeRow(it.Value())
			if h.Seq, h.Chain = lastNumber(it.Key()), v.chain; v.index > applied.Index {
				h.TimeMs = v.timeMs
			}
			return err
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
		err := s.scanVerdicts(q.Tenant, snap, func(it *pebble.Iterator) error {
			r.verdicts = it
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
	verdicts *pebble.Iterator
	last     uint64 // the last sequence number within the query's times, in the epoch at hand
	expired  uint64 // the last sequence number that is no longer retained
	page     entry.Page
	bytes    int
	back     bool // it reads from the newest
	cost     int  // in blocks of packs
}

func (r *reader) read() error {
	if !r.verdicts.Last() {
		return nil
	}
	for end := lastNumber(r.verdicts.Key()); r.page.Next < end; {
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
		return scan(r.store.index, []byte{tableSubject}, []byte{tableSubject + 1}, r.readSubject)
	}
	for r.seek(r.page.Next + 1); err == nil && r.verdicts.Valid() && r.wantsMore(); r.verdicts.Next() {
		err = r.take()
	}
	return err
}

func (r *reader) seek(seq uint64) bool {
	return r.verdicts.SeekGE(verdictKey(nil, r.query.Tenant, seq))
}

func (r *reader) wantsMore() bool { return r.page.Next < r.last && r.hasRoom() }

func (r *reader) hasRoom() bool {
	return r.bytes < min(pageBytes, cmp.Or(r.query.Bytes, pageBytes)) && (r.query.Limit <= 0 || len(r.page.Saved) < r.query.Limit)
}

// take adds the verdict under the iterator.
func (r *reader) take() error {
	saved, p, err := r.store.verdict(r.verdicts.Key(), r.verdicts.Value())
	if err == nil {
		r.add(saved, p.Subject)
	}
	return err
}

func (r *reader) add(saved entry.Saved, subject string) {
	r.page.Next, r.bytes = saved.Seq, r.bytes+len(saved.Body)+128
	// The subject table holds only a short hash, and a redacted verdict is nobody's.
	shown, kept := r.store.shown(pack.Verdict{Saved: saved, Subject: subject})
	if kept && (r.query.Subject == "" || r.query.Subject == subject && !redaction.Is(shown.Body)) {
		r.page.Saved = append(r.page.Saved, shown)
	}
}

func (r *reader) readSubject(subjects *pebble.Iterator) error {
	for spans := 0; spans < pageSpans && r.wantsMore() && r.seek(r.page.Next+1); spans++ {
		from := lastNumber(r.verdicts.Key())
		end := min(from|(1<<spanBits-1), r.last)
		stop := subjectKey(nil, r.query.Tenant, r.query.Subject, end)
		subjects.SeekGE(subjectKey(nil, r.query.Tenant, r.query.Subject, from))
		for ; subjects.Valid() && bytes.Compare(subjects.Key(), stop) <= 0; subjects.Next() {
			if !r.wantsMore() || !r.seek(lastNumber(subjects.Key())) {
				return nil
			}
			if err := r.take(); err != nil {
				return err
			}
		}
		if err := subjects.Error(); err != nil {
			return err // the next seek would clear it
		}
		r.page.Next = end
	}
	return nil
}
