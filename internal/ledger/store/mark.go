package store

import (
	"errors"

	"go.etcd.io/raft/v3"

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
	switch applied := s.Applied(); {
	case m.Index == 0 || applied.History.Replaces(m.History()):
		return true, nil
	case m.Index > applied.Index:
		return false, nil
	}
	entries, err := s.Entries(m.Index, m.Index+1, 0)
	if errors.Is(err, raft.ErrCompacted) {
		// A ledger that was rolled back uses a term again only at later times.
		run := s.Snapshot().run(m.Index)
		return run.term == m.Term && run.leastMs <= m.TimeMs && m.TimeMs <= run.mostMs, nil
	} else if err != nil {
		return false, err
	}
	command, err := entry.DecodeCommand(entries[0].GetData())
	return err == nil && entries[0].GetTerm() == m.Term && command.TimeMs == m.TimeMs, nil
}
