package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A strictDisk fails its test for a read past its end. A replica takes that for a broken data folder, and opens it again.
type strictDisk struct {
	*disk
	t *testing.T
}

func (d strictDisk) Term(index uint64) (uint64, error) {
	term, err := d.disk.Term(index)
	require.NoError(d.t, err, "entry %d", index)
	return term, err
}

func TestNoEntryIsReadWhileAWriteReplacesIt(t *testing.T) {
	run := func(term, first, last uint64) (entries []*raftpb.Entry) {
		for index := first; index <= last; index++ {
			entries = append(entries, &raftpb.Entry{Term: &term, Index: &index})
		}
		return entries
	}
	old, replacing := entry.Position{Term: 1, Index: 5}, entry.Position{Term: 2, Index: 3}
	// The disk has taken the first of two writes, and the node has the receipt of neither.
	log := strictDisk{&disk{entries: append(run(1, 1, 2), run(2, 3, 3)...)}, t}
	n := &raftLog{stored: log, durable: old, last: entry.Position{Term: 2, Index: 6}}
	n.unwritten.add(run(2, 3, 3), old.Index)
	n.unwritten.add(run(2, 4, 6), replacing.Index)

	require.Zero(t, n.sumOf(old))
	require.False(t, n.holds(old))
	require.True(t, n.holds(entry.Position{Term: 1, Index: 2}))

	n.durable = replacing
	n.unwritten.done(Receipt{last: replacing, rewrites: 1})
	require.True(t, n.holds(replacing))
}
