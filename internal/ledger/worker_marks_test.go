package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

func TestALaterMarkDoesNotHideThatAWorkerReadALostEntry(t *testing.T) {
	t.Parallel()
	mark := func(term, index uint64) entry.Mark {
		return entry.Mark{Position: entry.Position{Term: term, Index: index}}
	}
	// A recovery gave up the entry at lost, and went on to later.
	kept, lost, later := mark(5, 98), mark(5, 99), mark(262, 104)
	hear := func(c *Client, reply, shown entry.Mark) error {
		return c.admitReply(t.Context(), nil, 0, rpc.Frame{Marks: []entry.Mark{reply}}, []entry.Mark{shown})
	}
	newWorker := func() *Client {
		c := new(Client)
		require.Nil(t, c.OwnMark())
		require.NoError(t, hear(c, kept, entry.Mark{}))
		return c
	}

	stalled := newWorker()
	require.NoError(t, hear(stalled, lost, kept))
	stalled.Require(later.Append(nil))
	require.Equal(t, lost.Append(nil), stalled.OwnMark(), "its coordinator's mark says nothing of what it has read")
	require.ErrorIs(t, hear(stalled, later, kept), rpc.ErrElsewhere, "the new leader was not shown the lost entry")
	require.Equal(t, lost.Append(nil), stalled.OwnMark())

	overtaken := newWorker()
	require.NoError(t, hear(overtaken, later, kept))
	require.ErrorIs(t, hear(overtaken, lost, kept), rpc.ErrElsewhere, "the old leader's reply came last")
	require.NoError(t, hear(overtaken, mark(262, 103), kept), "one leader's replies may cross")
}
