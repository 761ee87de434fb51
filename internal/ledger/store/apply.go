package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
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

// applier is the memory of the goroutine that applies.
type applier struct {
	saver     saver
	sum       stateSum
	unflushed int
	encoded   []byte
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
	s.applier.encoded = next.append(s.applier.encoded[:0])
	set(batch, []byte{tableApplied}, s.applier.encoded)
	set(batch, []byte{tableSum}, s.applier.sum.encode())
	if err := batch.Commit(pebble.NoSync); err != nil {
		return Outcome{}, err
	}
	if mark := s.Mark(); mark.Index == next.Index {
		s.digests.add(entry.Digest{After: mark, Sum: uint64(s.applier.sum)})
	}
	before := s.applied.Swap(&next)
	s.tail.trim(next.Index)
	s.index.keepPace()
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
	if command.Kind == entry.KindEpoch || command.Kind == entry.KindEpochV1 {
		return Outcome{}, s.applyEpoch(batch, next, command)
	}
	if command.Kind == entry.KindVersion {
		return Outcome{}, s.applyRaise(batch, next, command.Payload)
	}
	if command.Kind == entry.KindTxn || command.Kind == entry.KindUnconfirmedTxn {
		return s.applyTxn(batch, next, command.Payload)
	}
	if command.Kind.SetsAside() {
		return Outcome{}, s.setAside(batch, next, command)
	}
	results, err := s.applySaves(batch, next, command)
	return Outcome{Results: results}, err
}
