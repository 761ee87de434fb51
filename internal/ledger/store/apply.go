package store

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/chain"
	"regioncheck/internal/protocol/wire"
)

// flushEvery bounds how much of the log a start has to apply again.
const flushEvery = 256 << 20

// An Outcome is what applying an entry decided.
type Outcome struct {
	// Results answer a command's proposals. One that found an earlier verdict has
	// neither First nor Err set, and Find returns that verdict.
	Results []entry.Result
	// Rev and Err answer a Txn.
	Rev uint64
	Err error
}

type head struct {
	seq   uint64
	chain [32]byte
}

// applier is the memory of the goroutine that applies.
type applier struct {
	heads      map[string]head
	unflushed  int
	pacedAt    time.Time
	seen       map[wire.ChallengeID]struct{} // in the entry at hand
	key, value []byte
}

// Apply applies the next entry, which must be written and committed. Its
// effects appear all at once. After an error the store must be opened again.
func (s *Store) Apply(e *raftpb.Entry) (Outcome, error) {
	next := *s.Applied()
	if e.GetIndex() != next.Index+1 {
		return Outcome{}, fmt.Errorf("entry %d cannot be applied after %d", e.GetIndex(), next.Index)
	}
	next.Index, next.at, next.Membership = e.GetIndex(), s.tail.get(e.GetIndex()).at, next.Membership.After(e)
	next.enter(entry.HistoryOf(e.GetTerm()), e.GetType() == raftpb.EntryNormal && entry.IsUnconfirmed(e.GetData()))
	next.logBytes += uint64(next.at.Data(len(e.GetData())).Offset - next.at.Offset)

	batch := s.index.NewBatch()
	defer batch.Close()
	var outcome Outcome
	if e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 {
		var err error
		if outcome, err = s.applyCommand(batch, &next, e); err != nil {
			return Outcome{}, fmt.Errorf("apply entry %d: %w", next.Index, err)
		}
	}
	if err := s.noteStep(batch, e, &next, len(outcome.Results) > 0); err != nil {
		return Outcome{}, err
	}
	set(batch, []byte{tableApplied}, next.encode())
	if err := batch.Commit(pebble.NoSync); err != nil {
		return Outcome{}, err
	}
	before := s.applied.Swap(&next)
	s.tail.trim(next.Index)
	s.keepPace()
	s.watch.notify(outcome.Results, next.Rev != before.Rev)

	if s.applier.unflushed += len(e.GetData()); s.applier.unflushed > flushEvery {
		s.applier.unflushed = 0
		_, err := s.index.AsyncFlush()
		return outcome, err
	}
	return outcome, nil
}

// set cannot fail: only an indexed batch returns errors.
func set(batch *pebble.Batch, key, value []byte) { _ = batch.Set(key, value, nil) }

func (s *Store) applyCommand(batch *pebble.Batch, next *Applied, e *raftpb.Entry) (Outcome, error) {
	command, err := entry.DecodeCommand(e.GetData())
	if err != nil {
		return Outcome{}, err
	}
	next.TimeMs = max(next.TimeMs, command.TimeMs)
	if command.Kind == entry.KindRestore {
		next.Restoring, next.Epoch = true, 0
		return Outcome{}, nil
	}
	if next.Restoring {
		next.Restoring, next.fenceMs = false, next.TimeMs
		next.Rev = max(next.Rev, next.floor())
	}
	// The mark moves first, so that no read is ahead of it.
	s.mark.Store(&entry.Mark{Position: entry.Position{Term: e.GetTerm(), Index: next.Index}, TimeMs: command.TimeMs})
	if command.Kind == entry.KindEpoch {
		r := codec.NewReader(command.Payload)
		next.Epoch, next.TimeMs = r.Uint64(), command.TimeMs
		set(batch, numberKey(tableEpoch, next.Index), nil)
		return Outcome{}, r.Close()
	}
	if command.Kind == entry.KindTxn || command.Kind == entry.KindUnconfirmedTxn {
		return s.applyTxn(batch, next, command.Payload)
	}
	if command.Kind.SetsAside() {
		return Outcome{}, s.setAside(batch, next, command)
	}
	results, err := s.applySaves(batch, next, command.Kind, command.Payload)
	return Outcome{Results: results}, err
}

func (s *Store) applySaves(batch *pebble.Batch, next *Applied, kind entry.Kind, payload []byte) ([]entry.Result, error) {
	a := &s.applier
	if clear(a.seen); a.seen == nil {
		a.seen = map[wire.ChallengeID]struct{}{}
	}
	var results []entry.Result
	var subjects []string
	for offset := 0; offset < len(payload); {
		p, size, err := kind.NextProposal(payload[offset:])
		if err != nil {
			return nil, err
		}
		_, taken := a.seen[p.ID]
		if !taken {
			if taken, err = s.Has(p.ID); err != nil {
				return nil, err
			}
		}
		result := entry.Result{Saved: entry.Saved{ID: p.ID}}
		switch {
		case taken:
		case next.Expired(&p):
			result.Err = entry.ErrExpired
		case p.CatalogRev < next.revokedRev:
			result.Err = entry.ErrStale
		default:
			v := row{
				timeMs: next.TimeMs, index: next.Index, at: next.at.Data(entry.HeaderSize + offset),
				size: uint32(size), sum: disklog.Checksum(payload[offset : offset+size]),
			}
			if result.Saved, err = s.save(batch, next, &p, v); err != nil {
				return nil, err
			}
		}
		results, subjects, offset = append(results, result), append(subjects, p.Subject), offset+size
	}
	s.indexSaves(batch, results, subjects)
	return results, nil
}

// save numbers a first verdict and extends its tenant's chain.
func (s *Store) save(batch *pebble.Batch, next *Applied, p *entry.Proposal, v row) (entry.Saved, error) {
	a := &s.applier
	h, ok := a.heads[p.Tenant]
	if !ok {
		stored, err := s.Head(p.Tenant)
		if err != nil {
			return entry.Saved{}, err
		}
		h = head{stored.Seq, stored.Chain}
	}
	h.seq = max(h.seq, next.floor()) + 1
	h.chain = chain.Next(h.chain, h.seq, v.timeMs, sha256.Sum256(p.Body))
	a.heads[p.Tenant], a.seen[p.ID], v.chain = h, struct{}{}, h.chain
	next.Verdicts++
	s.recent.add(p.ID, next.TimeMs)

	a.key, a.value = verdictKey(a.key[:0], p.Tenant, h.seq), v.append(a.value[:0])
	set(batch, a.key, a.value)
	return entry.Saved{ID: p.ID, Tenant: p.Tenant, Seq: h.seq, TimeMs: v.timeMs, Chain: h.chain, First: true}, nil
}

// indexSaves fills the id and subject tables. It goes a table at a time because
// Pebble is quicker to insert a key next to the one before.
func (s *Store) indexSaves(batch *pebble.Batch, results []entry.Result, subjects []string) {
	a := &s.applier
	for i := range results {
		if v := &results[i].Saved; v.First {
			a.key, a.value = idKey(a.key[:0], v.ID), verdictKey(a.value[:0], v.Tenant, v.Seq)
			set(batch, a.key, a.value)
		}
	}
	for i := range results {
		if v := &results[i].Saved; v.First {
			a.key = subjectKey(a.key[:0], v.Tenant, subjects[i], v.Seq)
			set(batch, a.key, nil)
		}
	}
}
