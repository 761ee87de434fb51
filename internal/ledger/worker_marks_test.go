package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

func TestALaterMarkDoesNotHideThatAWorkerReadALostEntry(t *testing.T) {
	t.Parallel()
	mark := func(term, index uint64) entry.Mark {
		return entry.Mark{Position: entry.Position{Term: term, Index: index}}
	}
	// A recovery gave up the entry at lost, and went on to later.
	kept, lost, later := mark(5, 98), mark(5, 99), mark(262, 104)
	hear := func(c *Client, reply, shown entry.Mark) bool {
		return c.memory.noteIfOfOneLog(reply, []entry.Mark{shown})
	}
	newWorker := func() *Client {
		c := new(Client)
		require.Nil(t, c.OwnMark())
		require.True(t, hear(c, kept, entry.Mark{}))
		return c
	}

	stalled := newWorker()
	require.True(t, hear(stalled, lost, kept))
	stalled.Require(later.Append(nil))
	require.Equal(t, lost.Append(nil), stalled.OwnMark(), "its coordinator's mark says nothing of what it has read")
	require.False(t, hear(stalled, later, kept), "the new leader was not shown the lost entry")
	require.Equal(t, lost.Append(nil), stalled.OwnMark())

	overtaken := newWorker()
	require.True(t, hear(overtaken, later, kept))
	require.False(t, hear(overtaken, lost, kept), "the old leader's reply came last")
	require.True(t, hear(overtaken, mark(262, 103), kept), "one leader's replies may cross")
}
