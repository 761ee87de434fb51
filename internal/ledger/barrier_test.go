package ledger

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
)

func TestAReplyCountsOnlyIfNoRecoveryCanHaveOverlookedIt(t *testing.T) {
	t.Parallel()
	c, k := &Client{id: new(identity.Identity)}, &keptMarks{barrier: barrier{raised: 1, changed: make(chan struct{})}}
	c.id.Name = "x"
	c.id.Version.Hear(version.V3)
	c.kept.Store(k)
	over, cancel := context.WithCancel(t.Context())
	cancel()
	at := func(index uint64) entry.Position { return entry.Position{Term: 1, Index: index} }
	reply := func(index, list uint64) rpc.Frame {
		return rpc.Frame{Marks: []entry.Mark{{Position: at(index)}, {Position: at(list)}}}
	}
	checkIn := func(raised, committed, list uint64, own entry.Listed) error {
		f := reply(list, list)
		f.Payload = entry.Coordinators{At: at(list), Members: []entry.Listed{own}}.Append(codec.AppendUvarints(nil, committed))
		return c.admitCheckIn(raised, f, nil)
	}
	held := func() bool {
		_, err := c.awaitOpen(over, nil, rpc.KindSave)
		return err != nil
	}
	serving := entry.Listed{Name: "x", Number: c.run(), Since: at(1)}

	require.True(t, held(), "at its start")
	require.NoError(t, checkIn(1, 1, 1, serving))
	require.False(t, held())
	require.NoError(t, c.admitReply(over, nil, 1, reply(5, 1), nil))

	fence := entry.Fence{Runs: entry.Generations{"a": {Number: 4}}}
	promise := c.promise(&k.barrier, entry.Plea{Nonce: 1, Ticket: 9, Fence: fence})
	require.Equal(t, at(5), promise.Mark)
	require.Error(t, c.admitReply(over, nil, 1, reply(6, 1), nil), "it was in flight")
	require.Error(t, checkIn(2, 1, 1, serving), "nothing was committed after the promise")
	require.True(t, held())
	workers := entry.Mark{Position: at(6)}
	require.Error(t, c.catchUpWith(over, &k.barrier, workers), "a worker's answer waits too")
	require.NoError(t, checkIn(2, 2, 1, serving))
	require.False(t, held())

	require.Error(t, c.admitReply(over, nil, 2, reply(8, 7), nil), "it has not seen that list")
	require.NoError(t, checkIn(2, 0, 9, entry.Listed{Name: "x", Number: c.run(), Joining: true, Since: at(9)}))
	require.True(t, held())
	require.NoError(t, checkIn(2, 0, 10, entry.Listed{Name: "x", Number: c.run(), Since: at(10)}))
	require.Error(t, c.admitReply(over, nil, 2, reply(8, 7), nil), "it was off the list then")
	require.NoError(t, c.admitReply(over, nil, 2, reply(11, 10), nil))
	require.NoError(t, checkIn(2, 0, 12, entry.Listed{Name: "x", Number: c.run() + 2, Since: at(12)}))
	require.True(t, held(), "the list has only another run of it")

	var restarted barrier
	note, _ := k.barrier.appendNote(nil)
	restarted.readNote(new(codec.NewReader(note)))
	require.Equal(t, k.barrier.list, restarted.list)
	require.EqualValues(t, 9, restarted.ticket)
	require.Equal(t, fence, restarted.fence)
}
