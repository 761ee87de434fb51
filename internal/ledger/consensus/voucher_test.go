package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// lastHolder lets the last follower of the nearest majority get all that is sent to it, and answer nothing. Those further off get nothing.
func lastHolder(t *testing.T, replicas int) (s *sim, m []*machine, last *machine) {
	t.Helper()
	if replicas == 5 {
		s, m = zoned(t)
	} else {
		s, m = serving(t, replicas, Config{})
		s.run(openingTicks + steadyTicks)
	}
	s.blocked = func(from, to string, sent Message) bool {
		further := to != m[0].name && to != m[1].name && to != m[replicas/2].name
		return further || from == m[replicas/2].name && sent.raft.GetType() == raftpb.MsgAppResp
	}
	return s, m, m[replicas/2]
}

func TestTheFollowerThatCompletesAMajorityNotesTheCommitBeforeTheLeaderKnowsOfIt(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		s, m, last := lastHolder(t, replicas)
		s.propose(m[0])
		saved := m[0].node.last
		s.run(2)
		require.Equal(t, saved, last.noted, replicas)
		require.Less(t, m[0].node.commit, saved.Index)
		require.Less(t, m[0].node.Attested(), saved.Index)
	}
}

func TestNoCommitIsNotedWhileAMajorityLacksADisk(t *testing.T) {
	for slow := range 3 {
		s, m, _ := lastHolder(t, 5)
		m[slow].slowness = 1 << 30
		s.propose(m[0])
		saved := m[0].node.last
		s.run(4)
		for _, each := range m {
			require.True(t, each.node.attestation.known.Behind(saved), "%s, when %s has not written it", each.name, m[slow].name)
		}
	}
}

func TestAVoucherLapsesWithARunThatItCountsOrWithItsTerm(t *testing.T) {
	for name, fault := range map[string]func(*sim, []*machine){
		"nothing":             func(*sim, []*machine) {},
		"the leader's disk":   func(s *sim, m []*machine) { s.forget(m[0], &disk{}) },
		"the follower's disk": func(s *sim, m []*machine) { s.forget(m[1], &disk{}) },
		"the term":            func(s *sim, m []*machine) { s.on(m[2], func(n *Node) { n.raiseTerm(n.state.Term + 1); n.drain() }) },
	} {
		s, m, last := lastHolder(t, 5)
		s.propose(m[0])
		saved := m[0].node.last
		s.deliver()
		written := last.writes
		last.writes = nil // Its disk takes the entry only after the fault.
		s.work(m[0])
		s.work(m[1])
		s.deliver()
		s.deliver()
		require.Len(t, last.node.vouching.waiting, 1, name)

		s.packets = nil
		fault(s, m)
		for _, other := range m[:2] {
			s.on(other, func(n *Node) { n.ask(n.peer(last.name), 0) })
		}
		s.deliver()
		last.writes = append(written, last.writes...)
		s.work(last)
		require.Equal(t, saved, last.node.durable, name)
		require.Equal(t, name == "nothing", last.noted == saved, name)
	}
}

func TestNoVoucherIsSentWhileTheMembersAreChanging(t *testing.T) {
	s, m, last := lastHolder(t, 5)
	s.change(t, m[0], m[0].node.membership.With(entry.Replica{Name: "e", Learner: true}))
	s.propose(m[0])
	before := last.noted
	s.run(2)
	require.Equal(t, m[0].node.last, last.node.durable)
	require.Equal(t, before, last.noted)
}

func TestAReadWaitsForWhatTheLeaderHasVouchedFor(t *testing.T) {
	s, m, last := lastHolder(t, 3)
	s.propose(m[0])
	s.run(2)
	leader := m[0].node
	require.NoError(t, leader.Read([]byte("round")))
	answer := func(of raftpb.MessageType) []raft.ReadState {
		var context []byte
		for _, sent := range leader.Output().Messages {
			if sent.raft.GetType() == raftpb.MsgHeartbeat {
				context = sent.raft.GetContext()
			}
		}
		leader.Receive(last.name, Message{token: leader.peer(last.name).gave, raft: &raftpb.Message{
			Type: &of, From: &last.node.id, To: &leader.id, Term: new(leader.state.Term), Index: new(leader.last.Index), Context: context,
		}})
		return leader.Output().Reads
	}
	require.Empty(t, answer(raftpb.MsgHeartbeatResp))
	require.Equal(t, []raft.ReadState{{Index: last.noted.Index, RequestCtx: []byte("round")}}, answer(raftpb.MsgAppResp))
}

func TestAVoucherIsWithdrawnWhenCommitsStall(t *testing.T) {
	for _, taken := range []bool{false, true} {
		s, m, last := lastHolder(t, 3)
		if !taken {
			last.slowness = 1 << 30
		}
		s.propose(m[0])
		saved := m[0].node.last
		s.run(lagTicks + 3)
		require.Equal(t, taken, m[0].node.peer(last.name).vouchedTo == saved)
		last.slowness = 0
		s.run(2)
		require.Equal(t, saved, last.node.durable)
		require.Equal(t, taken, last.noted == saved)
	}
}
