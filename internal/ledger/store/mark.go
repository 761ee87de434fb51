package store

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// Mark names a command at or past all that a read has shown. It is zero until one is applied after Open.
func (s *Store) Mark() entry.Mark {
	if m := s.mark.Load(); m != nil {
		return *m
	}
	return entry.Mark{}
}

// Honours reports whether nothing given out up to a mark can be given out again: the
// marked command is applied here, or the ledger has been restored or forced since.
func (s *Store) Honours(m entry.Mark) (bool, error) {
	if s.Applied().History.Replaces(m.History()) {
		return true, nil
	}
	return s.AccountsFor(m)
}

// AccountsFor reports whether the marked command is applied here, or an operator has accepted its loss.
func (s *Store) AccountsFor(m entry.Mark) (bool, error) {
	switch applied := s.Applied(); {
	case m.Index == 0 || m.GivenUpBy(applied.History):
		return true, nil
	case m.Index > applied.Index:
		return false, nil
	case s.digests.has(m): // Every request has marks, and one that is half a second old may be only on disk.
		return true, nil
	}
	entries, err := s.Entries(m.Index, m.Index+1, 0)
	if errors.Is(err, raft.ErrCompacted) {
		run := s.Snapshot().run(m.Index)
		return run.term == m.Term && run.covers(m.TimeMs, m.TimeMs), nil
	} else if err != nil {
		return false, err
	}
	return m.Names(entries[0].GetTerm(), entries[0].GetData()), nil
}

// covers reports whether the run has commands as early and as late as these. A ledger that was
// rolled back uses a term again only at later times.
func (r termRun) covers(leastMs, mostMs int64) bool {
	return r.leastMs <= leastMs && mostMs <= r.mostMs
}

// UsesTermAgain reports whether a rollback has given the snapshot other entries than a copy of the
// ledger has in the same term. The copy has its own snapshot, and last is an entry after that, or nil.
func (snap *Snapshot) UsesTermAgain(own *Snapshot, last *raftpb.Entry) bool {
	end := Snapshot{terms: []termRun{own.run(own.Index)}}
	index := own.Index
	if last != nil && last.GetIndex() <= snap.Index {
		index = last.GetIndex()
		end.noteTerm(index, stepOf(last))
	}
	ours, theirs := end.terms[len(end.terms)-1], snap.run(index)
	return ours.term == theirs.term && !theirs.covers(ours.leastMs, ours.mostMs)
}
