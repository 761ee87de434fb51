package consensus

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// succeed ends the first zone, and returns the next leader. It hears no acknowledgement.
func (s *sim) succeed(t *testing.T, m []*machine) *machine {
	t.Helper()
	s.crash(m[0])
	s.crash(m[1])
	s.packets = nil
	s.blocked = func(_, _ string, sent Message) bool { return sent.raft.GetType() == raftpb.MsgAppResp }
	require.True(t, s.until(100, func() bool { return s.leader() != nil }))
	return s.leader()
}

func TestANewLeadersEntriesDoNotWaitForItsFirstToBeAcknowledged(t *testing.T) {
	s, m := zoned(t)
	leader := s.succeed(t, m)
	s.propose(leader)
	s.deliver()
	for _, each := range m[2:] {
		require.Equal(t, leader.node.last, each.node.last, each.name)
	}
	require.Less(t, leader.node.commit, leader.node.ledFrom)
	s.blocked = nil
	require.True(t, s.serves(10))
	require.NoError(t, s.violation)
}

func TestALeaderProposesAtOnceOnlyBehindOrdinaryEntries(t *testing.T) {
	for kind, ordinary := range map[entry.Kind]bool{entry.KindSave: true, entry.KindTxn: true, entry.KindEpoch: false, entry.KindVersion: false} {
		s, m := zoned(t)
		s.carried(m[0], 5) // The founding's doubt ends with the first command.
		s.run(heartbeatTicks)
		s.blocked = func(_, to string, _ Message) bool { return to == m[0].name }
		proposedMs := s.clock().UnixMilli()
		s.on(m[0], func(n *Node) { _, _ = n.Propose(entry.Command{Kind: kind, TimeMs: proposedMs}.Append(nil)) })
		s.run(2)
		leader := s.succeed(t, m).node
		require.Equal(t, leader.last.Index-2, leader.applied)
		require.Equal(t, ordinary, leader.MayProposeAtOnce(proposedMs), kind)
		require.False(t, leader.MayProposeAtOnce(proposedMs-1), "the time would go back")
		leader.suspicion.doubted = leader.state.Term - 1
		require.False(t, leader.MayProposeAtOnce(math.MaxInt64), "an epoch must begin first")
	}
}

func TestTheLongestLogDoesNotWaitForItsTurnWhenEveryVoteIsNeeded(t *testing.T) {
	var took []int
	for _, ahead := range []int{2, 3, 4} {
		s, m := zoned(t)
		s.blocked = func(_, to string, sent Message) bool { return sent.Appends() && to != m[ahead].name && to != m[1].name }
		m[0].node.cfg.Unfed = func() bool { return true }
		s.carried(m[0], 2)
		began := s.now
		require.Equal(t, m[ahead].name, s.succeed(t, m).name)
		took = append(took, s.now-began)
	}
	require.Equal(t, []int{took[0], took[0], took[0]}, took)
}
