package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// unwritten is the end of the log that may not be on disk yet.
type unwritten struct {
	entries []*raftpb.Entry
	// rewrites counts the writes that have replaced entries. Until the last of them is done, the disk may show an earlier log.
	rewrites int
	// cuts has the first index of each of those that is not done, in order.
	cuts []uint64
}

// add notes a write's entries, which follow or replace a log that ends at the given index.
func (u *unwritten) add(entries []*raftpb.Entry, end uint64) {
	if first := entries[0].GetIndex(); first <= end {
		u.rewrites++
		u.cuts = append(u.cuts, first)
		u.entries = slices.DeleteFunc(u.entries, func(e *raftpb.Entry) bool { return e.GetIndex() >= first })
	}
	u.entries = append(u.entries, entries...)
}

func (u *unwritten) done(r Receipt) {
	u.cuts = u.cuts[max(0, len(u.cuts)-(u.rewrites-r.rewrites)):]
	if r.rewrites == u.rewrites {
		u.entries = slices.DeleteFunc(u.entries, func(e *raftpb.Entry) bool { return e.GetIndex() <= r.last.Index })
	}
}
