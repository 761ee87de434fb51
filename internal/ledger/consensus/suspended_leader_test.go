package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// onlyAmong loses every message but those between the given machines.
func (s *sim) onlyAmong(machines ...*machine) {
	s.hears = func(from, to *machine) bool { return slices.Contains(machines, from) && slices.Contains(machines, to) }
}

// putBackEarlier repeats putBack until the replica starts with an earlier generation than the witness knows for it.
func putBackEarlier(putBack func(), m, witness *machine) {
	for putBack(); !witness.node.generations[m.name].After(m.node.generations[m.name]); {
		putBack()
	}
}

// Nobody else can win, and a snapshot is good only in the term of its offer.
func TestASuspendedLeaderKeepsItsTermWhileAVoterFetchesItsSnapshot(t *testing.T) {
	s, m := serving(t, 3, suspending)
	emptied, suspended := m[0], m[2]
	s.isolate(m[1])
	s.change(t, emptied, emptied.node.membership.Suspend([]string{suspended.name}))
	s.run(2)
	suspended.disk.packed = suspended.disk.commit - 1
	s.forget(emptied, &disk{})
	s.packets, s.hears = nil, nil
	require.True(t, s.until(200, func() bool { return emptied.transfer != nil }), "%s", s)
	require.Same(t, suspended, s.leader())

	s.run(10 * quorumTicks)
	s.on(emptied, func(n *Node) {
		require.True(t, n.Install(emptied.transfer.offer, snapshot(suspended.disk.entries[:suspended.disk.packed])))
	})
	require.True(t, s.serves(200), "%s", s)
	require.NoError(t, s.violation)
}

// A run that only the suspended voters and one other have met can be followed by one of an earlier generation.
// The leader takes that one for the older, so no news of the restart could make it drop the other's acknowledgements.
func TestASuspendedLeaderCountsNoRunThatAnEarlierGenerationHasFollowed(t *testing.T) {
	s, m := serving(t, 5, suspending)
	a, b, e, leader, d := m[0], m[1], m[2], m[3], m[4]
	campaigns := func(from string, sent Message) bool {
		return sent.raft.GetType() == raftpb.MsgPreVote && from != leader.name
	}
	s.change(t, a, a.node.membership.Suspend([]string{leader.name, d.name}))
	s.step()
	s.powerCut(a)
	s.packets = nil
	s.blocked = func(from, _ string, sent Message) bool { return campaigns(from, sent) || hasEntries(sent) }
	require.True(t, s.until(200, func() bool { return s.leader() == leader }), "%s", s)
	s.run(greetTicks)
	putBackA, putBackB, putBackE := s.copyOf(a), s.copyOf(b), s.copyOf(e)

	// a restarts without e's knowing. Only a is sent what the leader appends.
	s.blocked = func(from, to string, sent Message) bool {
		return campaigns(from, sent) || to != a.name && len(sent.raft.GetEntries()) > 0
	}
	s.isolate(e)
	for range 2 {
		s.powerCut(a)
		s.run(1)
	}
	s.propose(leader)
	s.run(6)

	// a and b go back, and a's clock is behind. They recover on e's word.
	s.onlyAmong(a, b, e)
	putBackEarlier(putBackA, a, leader)
	putBackB()
	s.packets = nil
	require.True(t, s.until(10, func() bool { return !a.forgetful && !b.forgetful }), "%s", s)

	// b and e get those entries. Then their disks go back.
	s.blocked = func(from, _ string, sent Message) bool { return campaigns(from, sent) }
	s.onlyAmong(b, e, leader)
	s.run(10)
	s.onlyAmong(a, b, e)
	s.packets, s.blocked = nil, nil
	putBackB()
	putBackE()
	require.True(t, s.commits(resumesWithin) || s.violation != nil, "%s", s)
	require.NoError(t, s.violation)
}

// The force has ended that suspension, but the membership shows so only once the leader has applied an entry of its own.
func TestAChangeOfMembersCarriesNoSuspensionPastAForce(t *testing.T) {
	s, m := withSuspended(t, 3, 1)
	s.kill(m[1])
	s.isolate()
	s.run(100)
	s.blocked = func(_, _ string, sent Message) bool { return sent.raft.GetType() == raftpb.MsgAppResp }
	s.force(m[0])
	require.True(t, s.until(200, func() bool { return s.leader() != nil }), "%s", s)
	s.on(s.leader(), func(n *Node) {
		require.True(t, n.membership.Suspends(m[2].name))
		moved, _ := n.membership.Replica(m[0].name)
		moved.Addr = "moved:1"
		_, _ = n.ProposeMembership(n.membership.With(moved))
	})
	s.blocked = nil
	require.True(t, s.commits(resumesWithin), "%s", s)
	require.False(t, s.membership.Suspends(m[2].name))
	require.NoError(t, s.violation)
}

// The view that a start hears lacks a suspension that is only in the leader's log. The next start may find it committed.
func TestALeaderWhoseSuspensionIsNotYetCommittedCountsNoEarlierRun(t *testing.T) {
	s, m := serving(t, 5, suspending)
	a, b, e, leader, d := m[0], m[1], m[2], m[3], m[4]
	campaigns := func(from string, sent Message) bool {
		return sent.raft.GetType() == raftpb.MsgPreVote && from != leader.name
	}
	acknowledges := func(sent Message) bool { return sent.raft.GetType() == raftpb.MsgAppResp }
	s.blocked = func(from, _ string, sent Message) bool { return campaigns(from, sent) || acknowledges(sent) }
	s.change(t, a, a.node.membership.Suspend([]string{leader.name, d.name}))
	s.step()
	s.powerCut(a)
	s.packets = nil
	require.True(t, s.until(200, func() bool { return s.leader() == leader }), "%s", s)
	s.run(greetTicks)
	putBackA, putBackB, putBackE := s.copyOf(a), s.copyOf(b), s.copyOf(e)

	// a restarts without e's knowing. Then the leader hears that the others have its suspension, and only a is sent a verdict.
	keptFromE := func(to string, sent Message) bool { return to == e.name && !sent.kind.replicates() }
	s.blocked = func(from, to string, sent Message) bool {
		return campaigns(from, sent) || acknowledges(sent) || keptFromE(to, sent)
	}
	for range 2 {
		s.powerCut(a)
		s.run(2)
	}
	require.Empty(t, a.node.known.Suspended())
	s.blocked = func(from, to string, sent Message) bool {
		return campaigns(from, sent) || keptFromE(to, sent) || to != a.name && len(sent.raft.GetEntries()) > 0
	}
	s.run(6)
	require.Empty(t, leader.node.membership.Suspended(), "it commits nothing, not even that")
	s.propose(leader)
	s.run(2)

	// a and b go back, and a's clock is behind. They recover on e's word.
	s.onlyAmong(a, b, e)
	putBackEarlier(putBackA, a, leader)
	putBackB()
	s.packets = nil
	s.blocked = func(from, _ string, sent Message) bool { return campaigns(from, sent) }
	s.run(6)

	// b and e get the verdict. Then their disks go back, unless a is still recovering.
	s.onlyAmong(b, e, leader)
	s.run(10)
	s.onlyAmong(a, b, e)
	s.packets, s.blocked = nil, nil
	if !a.forgetful && !b.forgetful {
		putBackB()
		putBackE()
	}
	s.run(resumesWithin)
	s.isolate()
	require.True(t, s.serves(200), "%s", s)
	require.NoError(t, s.violation)
}

func TestASuspendedLeaderPassesItsLogOnAndCommitsNothing(t *testing.T) {
	s, m := onlyTheSuspendedHasAll(t)
	s.blocked = func(_, _ string, sent Message) bool { return hasEntries(sent) }
	require.True(t, s.until(200, func() bool { return s.leader() == m[2] }))
	n := m[2].node
	term, commit := n.state.Term, n.commit
	_, err := n.Propose(nil)
	require.ErrorIs(t, err, ErrNotLeader)

	s.blocked = nil
	require.True(t, s.until(20, func() bool { return n.state.Term > term || n.commit > commit }), "%s", s)
	require.Equal(t, commit, n.commit)
	require.True(t, s.until(2, func() bool { return s.leader() != nil }), "the heir need not wait for a lease to end")
	require.NotSame(t, m[2], s.leader())
	require.True(t, s.serves(200))
	require.NoError(t, s.violation)
}

// With two pre-votes and its own it would take term after term, and each time put off the voter that can win.
func TestASuspendedVoterSpendsNoTermThatOneActiveVoterWouldRefuseIt(t *testing.T) {
	s, m := serving(t, 5, suspending)
	s.change(t, m[0], m[0].node.membership.Suspend([]string{m[3].name, m[4].name}))
	s.step()
	s.isolate(m[1:]...)
	s.propose(m[0])
	s.step()
	term := m[0].term()
	s.blocked = func(from, _ string, sent Message) bool { return from == m[0].name && sent.kind.replicates() }
	s.isolate()
	s.run(resumesWithin)
	require.Equal(t, term, max(m[3].term(), m[4].term()))
	require.NotEqual(t, m[3].node.turn(), m[4].node.turn(), "they would split the vote")
}
