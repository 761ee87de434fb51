package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// withSuspended returns a serving ledger whose leader is first, and whose last replicas are cut off and suspended.
func withSuspended(t *testing.T, replicas, count int) (*sim, []*machine) {
	t.Helper()
	s, m := serving(t, replicas, suspending)
	s.isolate(m[replicas-count:]...)
	require.True(t, s.until(suspendedWithin, func() bool { return len(s.membership.Suspended()) == count }))
	require.True(t, s.commits(10))
	s.run(5)
	s.packets = nil
	return s, m
}

// isolate loses all that the machines send or are sent, and nothing else.
func (s *sim) isolate(machines ...*machine) {
	cut := map[*machine]bool{}
	for _, m := range machines {
		cut[m] = true
	}
	s.hears = func(from, to *machine) bool { return !cut[from] && !cut[to] }
}

// commits reports whether a new entry is committed within the limit.
func (s *sim) commits(limit int) bool {
	goal := len(s.committed) + 2
	return s.until(limit, func() bool {
		if leader := s.leader(); leader != nil {
			s.propose(leader)
		}
		return len(s.committed) >= goal
	})
}

func (s *sim) powerCut(machines ...*machine) {
	for _, m := range machines {
		s.crash(m)
	}
	for _, m := range machines {
		s.start(m)
	}
}

func (s *sim) change(t *testing.T, leader *machine, next entry.Membership) {
	t.Helper()
	s.on(leader, func(n *Node) {
		_, err := n.ProposeMembership(next)
		require.NoError(t, err)
	})
}

func TestARestartNeedNotHearASuspendedVoter(t *testing.T) {
	for replicas, dead := range map[int]int{3: 1, 5: 2} {
		s, m := withSuspended(t, replicas, dead)
		for _, each := range m[:replicas-dead] {
			s.forget(each, &disk{})
			require.True(t, s.commits(resumesWithin), "%s", s)
			require.True(t, s.until(200, func() bool { return !each.forgetful }))
			require.Zero(t, each.node.suspicion.doubted, "open challenges outlast the restart of a minority")
		}
		s.powerCut(m[:replicas-dead]...)
		require.True(t, s.commits(resumesWithin), "%s", s)
		require.NotZero(t, s.leader().node.suspicion.doubted)
		require.NoError(t, s.violation)
	}
}

func TestNobodyIsSuspendedBeforeClusterVersion4(t *testing.T) {
	s, m := serving(t, 3, Config{Suspending: func() bool { return false }})
	s.kill(m[2])
	s.run(2 * suspendedWithin)
	require.Empty(t, s.membership.Suspended())
	require.False(t, m[0].node.SuspensionDue())
}

func TestAVoterThatHasDiedIsSuspendedSoonerThanASilentOne(t *testing.T) {
	s, m := serving(t, 5, suspending)
	s.kill(m[3])
	s.isolate(m[4])
	s.run(20)
	require.Equal(t, []string{m[3].name}, s.membership.Suspended())
	require.True(t, m[1].node.SuspensionDue())
	s.run(suspendedWithin - 20)
	require.ElementsMatch(t, []string{m[3].name, m[4].name}, s.membership.Suspended())
	require.False(t, m[1].node.SuspensionDue())
}

func TestAVoterWhoseDiskHangsIsSuspendedUntilItWrites(t *testing.T) {
	s, m := serving(t, 3, suspending)
	m[2].slowness = 1 << 30
	s.propose(m[0])
	s.run(suspendedWithin)
	require.Equal(t, []string{m[2].name}, s.membership.Suspended())
	m[2].slowness = 0
	s.run(10)
	require.Empty(t, s.membership.Suspended())
}

func TestAVoterThatOnlyTheLeaderCannotReachKeepsItsVote(t *testing.T) {
	s, m := serving(t, 3, suspending)
	s.hears = func(from, to *machine) bool { return from == m[1] || to == m[1] }
	s.run(2 * suspendedWithin)
	s.kill(m[0])
	require.True(t, s.commits(resumesWithin))
}

func TestNobodyIsSuspendedByALeaderThatHasLostItsMajority(t *testing.T) {
	s, m := serving(t, 5, suspending)
	s.kill(m[4])
	s.run(deathTicks / 2)
	s.kill(m[3])
	s.kill(m[2])
	s.run(50)
	require.Empty(t, m[0].node.pending)
}

func TestAMajorityOfTheVotersStaysActive(t *testing.T) {
	s, m := withSuspended(t, 3, 1)
	n := m[0].node
	for _, next := range []entry.Membership{n.membership.Suspend([]string{m[1].name}), n.membership.Without(m[1].name)} {
		_, err := n.ProposeMembership(next)
		require.ErrorIs(t, err, ErrNoQuorum)
		require.Equal(t, n.membership, n.membership.After(next.Entry(n.state.Term, n.last.Index+1)))
	}
	s.change(t, m[0], n.membership.Without(m[2].name))
	require.True(t, s.commits(10))
	require.Len(t, s.membership.Voters(), 2)
}

func TestTheQuorumDoesNotShrink(t *testing.T) {
	s, m := withSuspended(t, 5, 2)
	s.isolate(m[2:]...)
	require.False(t, s.commits(2*suspendedWithin), "two of the three active voters are no majority of five")
}

// Otherwise the leader's old disk and the other voter could later go on without what it had committed.
func TestAVoterStopsCountingOnceItsSuspensionIsInTheLog(t *testing.T) {
	s, m := serving(t, 3, suspending)
	s.isolate(m[1])
	s.change(t, m[0], m[0].node.membership.Suspend([]string{m[2].name}))
	before := len(s.committed)
	s.on(m[0], func(n *Node) { require.NoError(t, n.Read(make([]byte, 8))) })
	s.reads = []entry.Position{{Term: m[0].term(), Index: 1 << 30}} // so that any answer is a violation
	s.run(200)
	require.Len(t, s.committed, before)
	require.Nil(t, s.leader(), "neither wins with the other's vote, or with its own")
	require.NoError(t, s.violation)
	s.isolate()
	require.True(t, s.serves(200))
}

// reinstatedUnseen has the leader commit with a voter that is back, while the other does not know that the reinstatement
// is committed. The leader then goes back to a disk on which that voter is suspended.
func reinstatedUnseen(t *testing.T) (*sim, []*machine) {
	t.Helper()
	s, m := withSuspended(t, 3, 1)
	old, view, noted := m[0].disk.clone(), m[0].view, m[0].progress
	version := s.membership.Version
	s.isolate()
	s.blocked = func(_, to string, message Message) bool {
		return to == m[1].name && (message.view.Version > version || len(m[1].node.pending) > 0)
	}
	require.True(t, s.until(50, func() bool { return s.membership.Version > version }))
	s.isolate(m[1])
	require.True(t, s.commits(50))
	s.run(5)
	s.crash(m[0])
	m[0].disk, m[0].view, m[0].progress, m[0].forgetful = old, view, noted, true
	s.packets, s.blocked = nil, nil
	return s, m
}

func TestAReinstatementInAnyLogMakesARestartWaitForEveryVoter(t *testing.T) {
	s, m := reinstatedUnseen(t)
	s.isolate(m[2])
	s.start(m[0])
	require.False(t, s.commits(400))
	require.Equal(t, []string{m[2].name}, m[0].node.Waiting())
	s.isolate()
	require.True(t, s.serves(200))
	require.NoError(t, s.violation)
}

// onlyTheSuspendedHasAll leaves the best log with a voter that takes itself for suspended.
func onlyTheSuspendedHasAll(t *testing.T) (*sim, []*machine) {
	t.Helper()
	s, m := reinstatedUnseen(t)
	s.crash(m[2])
	m[2].disk.commit, m[2].view, m[2].noted = m[0].disk.commit, m[0].view, entry.Position{}
	s.isolate()
	s.revive()
	return s, m
}

func TestASuspendedVoterWithTheBestLogLeadsOnTheOthersVotes(t *testing.T) {
	s, m := onlyTheSuspendedHasAll(t)
	require.True(t, s.until(200, func() bool { return s.leader() != nil }))
	require.Same(t, m[2], s.leader())
	require.True(t, s.serves(200))
	require.Empty(t, s.membership.Suspended())
	require.NoError(t, s.violation)
}

func TestASuspendedCandidateDoesNotCountItsOwnVote(t *testing.T) {
	s, m := onlyTheSuspendedHasAll(t)
	s.blocked = func(from, _ string, message Message) bool {
		return from == m[1].name && message.raft.GetType() == raftpb.MsgVoteResp
	}
	require.False(t, s.until(400, func() bool { return s.leader() != nil }))
}

func TestASuspendedLeaderDoesNotCountItsOwnLog(t *testing.T) {
	s, m := onlyTheSuspendedHasAll(t)
	s.blocked = func(from, _ string, message Message) bool {
		return from == m[0].name && message.raft.GetType() == raftpb.MsgAppResp
	}
	require.True(t, s.until(200, func() bool { return s.leader() == m[2] }))
	s.isolate(m[0])
	require.ErrorIs(t, m[2].node.Read(nil), ErrNotLeader)
	require.False(t, s.commits(200))
	require.Nil(t, s.leader(), "it must not keep the lead, which would refuse a force")
}

func TestAnswersFromBeforeASuspensionDoNotExcuseAVoter(t *testing.T) {
	s, m := serving(t, 3, suspending)
	old, view := m[1].disk.clone(), m[1].view
	s.kill(m[2])
	s.run(20)
	s.crash(m[1])
	m[1].disk, m[1].view, m[1].forgetful = old, view, true
	s.start(m[1])
	first := m[1].node.recovery.nonce
	s.blocked = func(_, _ string, message Message) bool {
		return message.kind == kindAnswer && message.nonce != first && message.nonce != 0
	}
	s.run(50)
	require.False(t, m[1].node.recovery.settled)
	s.blocked = nil
	require.True(t, s.commits(resumesWithin))
}

// This is the rule's price. The ledger says whom it waits for, and a force can go on with the majority that is there.
func TestASuspendedVoterStandsInOnlyAfterAForce(t *testing.T) {
	for _, committed := range []bool{true, false} {
		s, m := serving(t, 3, suspending)
		if committed {
			s, m = withSuspended(t, 3, 1)
		} else {
			s.isolate(m[1:]...)
			s.change(t, m[0], m[0].node.membership.Suspend([]string{m[2].name}))
		}
		s.kill(m[1])
		s.isolate()
		term := m[0].term()
		require.False(t, s.commits(2*suspendedWithin))
		require.Equal(t, term, max(m[0].term(), m[2].term()), "no term is spent on an election that cannot be won")
		require.Equal(t, []string{m[1].name}, m[0].node.Waiting())
		s.force(m[0])
		require.True(t, s.commits(resumesWithin), "%s", s)
		s.run(suspendedWithin)
		require.Equal(t, []string{m[1].name}, s.membership.Suspended())
		require.NoError(t, s.violation)
	}
}

func TestAForceTakesNoSuspendedVotersCopyForACommit(t *testing.T) {
	s, m := withSuspended(t, 3, 1)
	s.isolate(m[1:]...)
	s.propose(m[0])
	s.run(100)
	n := m[0].node
	holder := standing{term: n.state.Term, durable: n.last}
	require.Equal(t, n.last.Index, n.heldByMajority(map[string]standing{m[1].name: holder}))
	require.Zero(t, n.heldByMajority(map[string]standing{m[2].name: holder}))
}

func TestTheLeadIsNotHandedToASuspendedVoter(t *testing.T) {
	s, m := serving(t, 3, suspending)
	s.kill(m[2])
	s.run(20)
	require.False(t, m[0].node.HandOverTo(m[2].name))
}

func TestASpareGetsItsVoteOnceTheDeadVoterIsRemoved(t *testing.T) {
	for _, rules := range []Config{{}, suspending} {
		rules.Spare = func() bool { return true }
		s := newSim(1, 3, 1, rules)
		require.True(t, s.serves(200))
		leader, dead := s.leader(), s.machine("c")
		if dead == leader {
			dead = s.machine("b")
		}
		s.kill(dead)
		s.run(20)
		s.change(t, leader, leader.node.membership.With(entry.Replica{Name: "d", Learner: true}))
		s.run(200)
		require.NotContains(t, s.membership.Voters(), "d")
		s.change(t, leader, leader.node.membership.Without(dead.name))
		require.True(t, s.until(100, func() bool { return slices.Contains(s.membership.Voters(), "d") }))
	}
}

func TestAForceGoesOnFromASuspendedSurvivorUnlessTheMembersHaveChanged(t *testing.T) {
	for _, changed := range []bool{false, true} {
		s := newSim(1, 3, 1, suspending)
		require.True(t, s.serves(200))
		s.run(5)
		leader := s.leader()
		rest := slices.DeleteFunc(slices.Clone(s.machines[:3]), func(m *machine) bool { return m == leader })
		survivor, emptied := rest[0], rest[1]
		s.kill(survivor)
		s.run(20)
		if changed {
			s.change(t, leader, leader.node.membership.With(entry.Replica{Name: "d", Learner: true}))
			s.run(10)
		}
		s.kill(leader)
		s.forget(emptied, &disk{})
		s.start(survivor)
		s.run(50)
		if err := s.forceAt(emptied, s.clock()); changed {
			require.ErrorIs(t, err, errOldData)
		} else {
			require.NoError(t, err)
			s.force(survivor)
			require.True(t, s.until(200, func() bool { return s.history.Floor() > 0 }), "%s", s)
			require.True(t, s.commits(resumesWithin))
		}
	}
}

func TestAnAnswerCarriesWhatSuspensionsDependOn(t *testing.T) {
	sent := Message{
		kind: kindAnswer, standing: standing{widening: 7, sees: 5, members: 9, spare: true, stalled: true},
		view: entry.View{Membership: entry.Membership{Replicas: []entry.Replica{{Name: "a", Suspended: true}, {Name: "b", Learner: true}}}},
	}
	encoded, err := sent.Append(nil)
	require.NoError(t, err)
	got, err := Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, sent.standing, got.standing)
	require.Equal(t, sent.view, got.view)
}

func TestAVoterThatRestartsAsALearnerCatchesUpNeedNotHearASuspendedOne(t *testing.T) {
	s, voter := withPromotionDue(t)
	s.kill(voter)
	s.run(3 * quorumTicks)
	s.start(voter)
	require.True(t, s.commits(resumesWithin), "%s", s)
}

// withPromotionDue returns a ledger with a suspended voter and a learner that has just caught up, and its other follower.
func withPromotionDue(t *testing.T) (*sim, *machine) {
	t.Helper()
	s := newSim(1, 3, 1, suspending)
	require.True(t, s.serves(200))
	leader := s.leader()
	rest := slices.DeleteFunc(slices.Clone(s.machines[:3]), func(m *machine) bool { return m == leader })
	s.kill(rest[1])
	s.run(20)
	s.change(t, leader, leader.node.membership.With(entry.Replica{Name: "d", Learner: true}))
	require.True(t, s.until(200, func() bool { return leader.node.peer("d").whole }))
	return s, rest[0]
}
