package consensus

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A Copy is the entries of a batch of writes, which a note carries so that it can be synced beside the log and not after it.
//
// Such a note can be one batch ahead of the log. A power cut does that before the batch is acknowledged, and putting
// the data folder back does it afterwards, and nothing can tell which it was. So a start finishes the batch in both cases. That leaves
// what syncing the two in turn would have left, and a log that is still behind its note has been put back.
//
// Only saves are copied, in a term that the log has begun. They can follow no other log than the one that they were made for.
type Copy struct {
	Cluster, Commit uint64
	Entries         []*raftpb.Entry
}

// Beside returns the note that may replace p while the writes are being made, if there is one. The log has that state before them.
func (p Progress) Beside(writes []Write, state State, log Log) (next Progress, ok bool) {
	next = writes[len(writes)-1].Progress
	next.Copy = Copy{Cluster: state.Cluster}
	end, begun := endInTerm(log, state.Term)
	if !begun {
		return Progress{}, false
	}
	for _, w := range writes {
		if w.State != state || !w.OnlySaves() {
			return Progress{}, false
		}
		for _, e := range w.Entries {
			end++
			if e.GetIndex() != end || e.GetTerm() != state.Term {
				return Progress{}, false
			}
			next.Copy.Entries = append(next.Copy.Entries, e)
			next.Copy.Commit = w.Commit
		}
	}
	// Nothing else in the note may get ahead of the log.
	p.acknowledged, p.applied = next.acknowledged, next.applied
	return next, len(next.Copy.Entries) > 0 && bytes.Equal(p.Append(nil), next.Append(nil))
}

// OnlySaves reports whether the write puts nothing but saves in the log. Any other may erase a verdict, so no Copy may outlast it.
func (w Write) OnlySaves() bool {
	for _, e := range w.Entries {
		if command, err := entry.DecodeCommand(e.GetData()); e.GetType() != raftpb.EntryNormal || err != nil || !command.Kind.Saves() {
			return false
		}
	}
	return !w.Abandon && w.Install == nil
}

// Rest returns the write that gives a log what it lacks of the copy, which may be nothing. It reports false if the copy is not
// of that log's term, or the log ends before the copy begins.
func (c Copy) Rest(state State, log Log) (rest Write, fits bool) {
	end, begun := endInTerm(log, state.Term)
	if len(c.Entries) == 0 || !begun || state.Cluster != c.Cluster || state.Term != c.Entries[0].GetTerm() || end+1 < c.Entries[0].GetIndex() {
		return Write{}, false
	}
	written := min(end+1-c.Entries[0].GetIndex(), uint64(len(c.Entries)))
	return Write{State: state, Entries: c.Entries[written:], Commit: c.Commit}, true
}

// endInTerm returns a log's last index, and whether that entry is of the given term.
func endInTerm(log Log, term uint64) (uint64, bool) {
	end, err := log.LastIndex()
	if err != nil || end == 0 {
		return 0, false
	}
	last, err := log.Term(end)
	return end, err == nil && last == term
}
