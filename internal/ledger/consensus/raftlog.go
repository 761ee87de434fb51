package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A raftLog is the node's view of its own log: the stored part, the end that is still being written, and how far each has come.
// applied never passes commit. Only entries up to readable are sure to be on disk as they are in the log.
//
// Node embeds it, and moves the positions as it hands work out and is told that it is done. The methods only read.
type raftLog struct {
	stored    Log
	unwritten unwritten
	last      entry.Position // the end of the log, written or not
	durable   entry.Position // the end of the written log
	commit    uint64
	applied   uint64
}

// Last returns the end of the log.
func (l *raftLog) Last() entry.Position { return l.last }

// Applying reports whether the entry at an index is committed, and has yet to be applied.
func (l *raftLog) Applying(index uint64) bool { return l.applied < index && index <= l.commit }

// crossing reports whether an election in the term is for a later history than the log's.
func (l *raftLog) crossing(term uint64) bool { return entry.HistoryOf(term).Replaces(l.last.History()) }

// readable is the last written entry that no write on its way replaces. The disk may already lack any later one.
func (l *raftLog) readable() uint64 {
	end := min(l.durable.Index, l.last.Index)
	for _, cut := range l.unwritten.cuts {
		end = min(end, cut-1)
	}
	return end
}

// holds reports whether the written log has the entry.
func (l *raftLog) holds(at entry.Position) bool {
	if at.Index > l.readable() {
		return false
	}
	term, err := l.stored.Term(at.Index)
	return err == nil && term == at.Term
}

func (l *raftLog) fingerprint(index uint64) fingerprint {
	term, err := l.stored.Term(index)
	if index == 0 || err != nil {
		return fingerprint{}
	}
	f := fingerprint{Position: entry.Position{Term: term, Index: index}}
	if entries, err := l.stored.Entries(index, index+1, 0); err == nil {
		f.sum = fingerprintOf(entries[0]).sum
	}
	return f
}

// sumOf returns the sum in an entry's fingerprint, or 0 if the log lacks that entry.
func (l *raftLog) sumOf(at entry.Position) uint64 {
	if f := l.fingerprint(min(at.Index, l.readable())); f.Position == at {
		return f.sum
	}
	return 0
}

// entries returns the log from lo to before hi, written or not, or nil if it cannot give them all.
func (l *raftLog) entries(lo, hi uint64) (entries []*raftpb.Entry) {
	if lo >= hi || hi > l.last.Index+1 {
		return nil
	}
	firstUnwritten := l.last.Index + 1 - uint64(len(l.unwritten.entries))
	for lo < min(hi, firstUnwritten) {
		written, err := l.stored.Entries(lo, min(hi, firstUnwritten), maxApplyBytes)
		if err != nil {
			return nil
		}
		entries, lo = append(entries, written...), lo+uint64(len(written))
	}
	if lo < hi {
		entries = append(entries, l.unwritten.entries[lo-firstUnwritten:hi-firstUnwritten]...)
	}
	return entries
}

// termOf returns the term of an entry, written or not, or false if the log cannot give it.
func (l *raftLog) termOf(index uint64) (uint64, bool) {
	firstUnwritten := l.last.Index + 1 - uint64(len(l.unwritten.entries))
	switch {
	case index > l.last.Index:
		return 0, false
	case index >= firstUnwritten:
		return l.unwritten.entries[index-firstUnwritten].GetTerm(), true
	}
	term, err := l.stored.Term(index)
	return term, err == nil
}

// mayHaveVerdicts looks at the written entries after one index and up to another.
func (l *raftLog) mayHaveVerdicts(after, last uint64) bool {
	for next := after + 1; next <= last; {
		entries, err := l.stored.Entries(next, last+1, maxApplyBytes)
		if err != nil || len(entries) == 0 || slices.ContainsFunc(entries, hasVerdicts) {
			return true
		}
		next += uint64(len(entries))
	}
	return false
}
