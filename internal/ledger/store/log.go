package store

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/disklog"
)

// A DamagedError says which applied entry cannot be read. Repair repairs it.
type DamagedError struct{ Index uint64 }

func (e DamagedError) Error() string { return fmt.Sprintf("entry %d of the log is damaged", e.Index) }

// damaged also takes a read that the disk fails for damage, since writing a bad sector again mends it.
func damaged(index uint64, err error) error {
	if errors.Is(err, disklog.ErrDamaged) || errors.Is(err, syscall.EIO) {
		return DamagedError{index}
	}
	return err
}

// Write makes writes durable, with one sync for all their entries.
func (s *Store) Write(writes []consensus.Write) error {
	// The latest term may be saved early, but none later than its entries.
	if state := writes[len(writes)-1].State; state != s.state {
		if err := s.saveState(state); err != nil {
			return err
		}
	}
	if err := s.requireVersion(raisedBy(writes)); err != nil {
		return err
	}
	for _, w := range writes {
		if w.Abandon {
			if err := s.log.SetAside(); err != nil {
				return err
			}
		}
		if len(w.Entries) == 0 {
			continue
		}
		places, err := s.log.Append(w.Entries, w.Commit)
		if err != nil {
			return err
		}
		if err := s.tail.add(w.Entries, places); err != nil {
			return err
		}
	}
	return s.log.Sync()
}

// Backlogged reports whether so much is written and not yet applied that writing should wait.
func (s *Store) Backlogged() bool {
	s.tail.Lock()
	defer s.tail.Unlock()
	return s.tail.bytes > 2*keepBytes
}

// LastIndex returns the index of the last written entry.
func (s *Store) LastIndex() (uint64, error) {
	s.tail.Lock()
	defer s.tail.Unlock()
	return s.tail.first + uint64(len(s.tail.entries)) - 1, nil
}

// FirstIndex returns the index of the first entry that is not packed.
func (s *Store) FirstIndex() (uint64, error) { return s.Snapshot().Index + 1, nil }

// Term returns the term of a written entry, packed or not.
func (s *Store) Term(index uint64) (uint64, error) {
	if h := s.tail.get(index); h.entry != nil || index == 0 {
		return h.entry.GetTerm(), nil
	}
	_, term, err := s.locate(index)
	if snap := s.Snapshot(); index <= snap.Index {
		return snap.Term(index), nil
	}
	return term, err
}

func (s *Store) locate(index uint64) (at disklog.Place, term uint64, err error) {
	found, err := get(s.index, numberKey(tableEntry, index), func(value []byte) error {
		st, err := decodeStep(value)
		at, term = st.at, st.term
		return err
	})
	if err == nil && !found {
		err = raft.ErrUnavailable
	}
	return at, term, err
}

// Entries returns the written entries from lo to before hi: at least one, and
// no more than fit in maxSize. If the first is packed, it returns raft.ErrCompacted.
func (s *Store) Entries(lo, hi, maxSize uint64) (entries []*raftpb.Entry, err error) {
	if lo > s.Snapshot().Index {
		entries, err = s.entries(lo, hi, maxSize)
	}
	if lo <= s.Snapshot().Index {
		return nil, raft.ErrCompacted
	}
	return entries, err
}

func (s *Store) entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	var size uint64
	next := lo
	take := func(e *raftpb.Entry) bool {
		if size += uint64(len(e.GetData())) + 64; size > maxSize && next > lo {
			return false
		}
		entries, next = append(entries, e), next+1
		return true
	}
	for next < hi {
		e := s.tail.get(next).entry
		if e == nil {
			break
		}
		if !take(e) {
			return entries, nil
		}
	}
	if next == hi {
		return entries, nil
	}
	err := scan(s.index, numberKey(tableEntry, next), numberKey(tableEntry, hi), func(it *pebble.Iterator) error {
		for it.First(); it.Valid(); it.Next() {
			r := codec.NewReader(it.Value())
			e, err := s.log.Entry(next, readPlace(&r))
			if err != nil || !take(e) {
				return damaged(next, err)
			}
		}
		return nil
	})
	// The index ends at the last applied entry, and the rest is in memory.
	for err == nil && size <= maxSize && next < hi {
		e := s.tail.get(next).entry
		if e == nil {
			return nil, raft.ErrUnavailable
		}
		take(e)
	}
	return entries, err
}

// Repair repairs an applied entry with a peer's copy.
func (s *Store) Repair(e *raftpb.Entry) error {
	at, term, err := s.locate(e.GetIndex())
	if err != nil {
		return err
	}
	if term != e.GetTerm() {
		return fmt.Errorf("the copy of entry %d is of term %d, not %d", e.GetIndex(), e.GetTerm(), term)
	}
	return s.log.Repair(e, at)
}
