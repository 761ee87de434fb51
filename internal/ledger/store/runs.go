package store

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/protocol/tree"
)

// A row is what the index knows of a verdict: the chain (32), and the offset in its entry's data, the size and the
// checksum of its proposal (4 each). The rest is that proposal, in the log.
const (
	rowSize     = 32 + 3*4
	subjectSize = 4
)

// A run is one tenant's verdicts in one entry of the log. Their sequence numbers have no gap.
type run struct {
	timeMs int64
	index  uint64
	at     disklog.Place
	stretch
	rows []byte
}

// located is all that the index knows of one verdict: its row, and what that shares with its run.
type located struct {
	head
	timeMs            int64
	index             uint64
	at                disklog.Place
	offset, size, sum uint32
}

// verdict checks and decodes its proposal, as read from the log, and also returns when its challenge expires.
// The tenant's name may be empty, if the caller does not have it.
func (l *located) verdict(encoded []byte, tenant string) (v pack.Verdict, expiresMs int64, err error) {
	if disklog.Checksum(encoded) != l.sum {
		return v, 0, DamagedError{l.index}
	}
	var p entry.Logged
	_, err = p.Read(entry.KindSaveV1, encoded) // A later kind only adds to the end.
	if tenant == "" {
		tenant = string(p.Tenant)
	}
	saved := entry.Saved{ID: p.ID, Tenant: tenant, Seq: l.seq, TimeMs: l.timeMs, Chain: l.chain, Body: p.Body}
	return pack.Verdict{Saved: saved, Subject: string(p.Subject)}, p.ExpiresMs, err
}

// A stretch lists the hashes of the subjects of consecutive verdicts, starting at the sequence number first.
type stretch struct {
	first    uint64
	subjects []byte
}

func hashSubject(subject []byte) uint32 { return uint32(xxhash.Sum64(subject)) }

func stretchUpTo(last uint64, subjects []byte) stretch {
	return stretch{last + 1 - uint64(len(subjects)/subjectSize), subjects}
}

func (s *stretch) count() int { return len(s.subjects) / subjectSize }

func (s *stretch) last() uint64 { return s.first + uint64(s.count()) - 1 }

func (s *stretch) subject(i int) uint32 { return binary.BigEndian.Uint32(s.subjects[i*subjectSize:]) }

func (r *run) add(v *located, subject []byte) {
	be := binary.BigEndian
	r.rows = be.AppendUint32(be.AppendUint32(append(r.rows, v.chain[:]...), v.offset), v.size)
	r.rows, r.subjects = be.AppendUint32(r.rows, v.sum), be.AppendUint32(r.subjects, hashSubject(subject))
}

func (r *run) append(b []byte) []byte {
	b = appendPlace(codec.AppendUvarints(b, uint64(r.timeMs), r.index), r.at)
	return append(codec.AppendBytes(b, r.subjects), r.rows...)
}

func decodeRun(key, value []byte) (run, error) {
	fields := codec.NewReader(value)
	r := run{timeMs: int64(fields.Uvarint()), index: fields.Uvarint(), at: readPlace(&fields)}
	r.stretch, r.rows = stretchUpTo(lastNumber(key), fields.Bytes()), fields.Rest()
	fields.Require(r.count() > 0 && len(r.rows) == r.count()*rowSize)
	return r, fields.Close()
}

func (r *run) chain(i int) [32]byte { return [32]byte(r.rows[i*rowSize:]) }

// proposal returns where a verdict's proposal is in the entry's data, and its checksum.
func (r *run) proposal(i int) (from, to int, sum uint32) {
	be, b := binary.BigEndian, r.rows[i*rowSize+32:]
	from = int(be.Uint32(b))
	return from, from + int(be.Uint32(b[4:])), be.Uint32(b[8:])
}

// A cursor walks over one tenant's verdicts in the index, as they were when it was made. After an error it is nowhere.
type cursor struct {
	log    *disklog.Log
	tenant string
	runs   *pebble.Iterator
	err    error
	key    []byte
	// run is empty if the cursor is nowhere, and i is the verdict's place in it.
	run
	i int
	// ahead has the data of the entry aheadIndex, from the offset aheadFrom on.
	ahead      []byte
	aheadIndex uint64
	aheadFrom  int
}

// scanVerdicts gives use a cursor over a tenant's verdicts after the snapshot's.
func (s *Store) scanVerdicts(tenant string, snap *Snapshot, use func(*cursor) error) error {
	return s.scanVerdictsBy(scan, tenant, snap, use)
}

// A scanner is scan, or does the same.
type scanner func(from pebble.Reader, lower, upper []byte, use func(*pebble.Iterator) error) error

func (s *Store) scanVerdictsBy(scan scanner, tenant string, snap *Snapshot, use func(*cursor) error) error {
	from, to := tenantKey(nil, tableRun, tenant, snap.heads[tenant].seq+1), tenantKey(nil, tableRun, tenant, math.MaxUint64)
	return scan(s.index, from, to, func(runs *pebble.Iterator) error {
		c := &cursor{log: s.log, tenant: tenant, runs: runs}
		if err := use(c); c.err == nil {
			return err
		}
		return c.err
	})
}

// enter takes the run that the iterator has moved to. Pebble would forget an error at the next seek, so it is kept here.
func (c *cursor) enter(valid bool) bool {
	if c.run, c.i = (run{}), 0; c.err == nil {
		c.err = c.runs.Error()
	}
	if valid && c.err == nil {
		c.run, c.err = decodeRun(c.runs.Key(), c.runs.Value())
	}
	if c.err != nil {
		c.run = run{}
	}
	return c.valid()
}

func (c *cursor) enterAtEnd(valid bool) bool {
	valid = c.enter(valid)
	c.i = max(c.count()-1, 0)
	return valid
}

func (c *cursor) valid() bool { return c.count() > 0 }

func (c *cursor) seq() uint64 { return c.first + uint64(c.i) }

func (c *cursor) leaf() tree.Leaf { return tree.Leaf{Seq: c.seq(), Chain: c.chain(c.i)} }

func (c *cursor) seekLast() bool { return c.enterAtEnd(c.runs.Last()) }

// seek moves to the first verdict at or after a sequence number. If that is in the same run, the run stays valid.
func (c *cursor) seek(seq uint64) bool {
	if !c.valid() || seq < c.first || seq > c.last() {
		if c.key = tenantKey(c.key[:0], tableRun, c.tenant, seq); !c.enter(c.runs.SeekGE(c.key)) {
			return false
		}
	}
	c.i = int(max(seq, c.first) - c.first)
	return true
}

// seekBefore moves to the last verdict before a sequence number.
func (c *cursor) seekBefore(seq uint64) bool {
	if c.seek(seq) {
		return c.previous()
	}
	return c.seekLast()
}

func (c *cursor) next() bool {
	c.i++
	return c.i < c.count() || c.enter(c.runs.Next())
}

func (c *cursor) previous() bool {
	c.i--
	return c.i >= 0 || c.enterAtEnd(c.runs.Prev())
}

// readAhead reads the verdict at hand together with those that closely follow it in its run. It suits a reader that wants them all.
func (c *cursor) readAhead() error {
	const mostSkipped = 2 << 10
	from, to, _ := c.proposal(c.i)
	if c.holds(from, to) {
		return nil
	}
	for i := c.i + 1; i < c.count(); i++ {
		nextFrom, nextTo, _ := c.proposal(i)
		if nextFrom > to+mostSkipped {
			break
		}
		to = nextTo
	}
	return c.read(from, to)
}

func (c *cursor) holds(from, to int) bool {
	return c.aheadIndex == c.index && c.aheadFrom <= from && to <= c.aheadFrom+len(c.ahead)
}

func (c *cursor) read(from, to int) error {
	c.ahead, c.aheadIndex, c.aheadFrom = make([]byte, to-from), c.index, from
	return damaged(c.index, c.log.ReadAt(c.ahead, c.at.Data(from)))
}

// verdict reads the verdict at hand from the log, and also returns when its challenge expires.
func (c *cursor) verdict() (v pack.Verdict, expiresMs int64, err error) {
	from, to, sum := c.proposal(c.i)
	if !c.holds(from, to) {
		if err := c.read(from, to); err != nil {
			return v, 0, err
		}
	}
	row := located{head: head{c.seq(), c.chain(c.i)}, timeMs: c.timeMs, index: c.index, sum: sum}
	return row.verdict(c.ahead[from-c.aheadFrom:to-c.aheadFrom], c.tenant)
}
