package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// split has two of the three replicas that outlive their leader's zone campaign at once.
func split(t *testing.T, rivals ...int) (*sim, []*machine) {
	t.Helper()
	s, m := zoned(t)
	s.blocked = func(_, _ string, sent Message) bool { return sent.raft.GetType() == raftpb.MsgPreVote }
	s.crash(m[0])
	s.crash(m[1])
	s.run(mostLease)
	s.packets, s.blocked = nil, nil
	for _, i := range rivals {
		s.on(m[i], func(n *Node) { _ = n.raft.Campaign(); n.drain() })
	}
	s.deliver()
	s.deliver()
	for _, i := range rivals {
		require.Equal(t, raft.StateCandidate, m[i].node.role)
	}
	return s, m
}

func TestATermThatNobodyCanWinIsNotWaitedOut(t *testing.T) {
	for _, rivals := range [][]int{{2, 3}, {2, 4}, {4, 3}, {2, 3, 4}} {
		s, m := split(t, rivals...)
		term := m[rivals[0]].node.state.Term
		require.True(t, s.until(3*turnTicks, func() bool { return s.leader() != nil }), "%v", rivals)
		require.Equal(t, term+1, s.leader().node.state.Term)
		require.True(t, s.serves(10))
		require.NoError(t, s.violation)
	}
}

func TestATermThatARivalCanWinIsLeftToIt(t *testing.T) {
	s, m := zoned(t)
	s.blocked = func(_, _ string, sent Message) bool { return sent.raft.GetType() == raftpb.MsgPreVote }
	s.crash(m[0])
	s.run(mostLease)
	s.packets, s.blocked = nil, nil
	for _, rival := range []*machine{m[2], m[1]} { // The later in turn is heard first.
		s.on(rival, func(n *Node) { _ = n.raft.Campaign(); n.drain() })
	}
	s.deliver()
	s.deliver()
	term := m[2].node.state.Term
	s.blocked = func(_, _ string, sent Message) bool { return sent.raft.GetType() == raftpb.MsgVoteResp }
	s.run(voteTicks / 2)
	s.blocked = nil
	require.True(t, s.until(turnTicks, func() bool { return s.leader() != nil }))
	require.Equal(t, term, s.leader().node.state.Term)
}
