package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// copyOf returns a function that restarts a replica as it is now, credentials and all.
func (s *sim) copyOf(m *machine) (putBack func()) {
	old, view, noted := m.disk.clone(), m.view, m.progress
	return func() {
		s.crash(m)
		m.disk, m.view, m.progress, m.forgetful = old.clone(), view, noted, true
		s.start(m)
	}
}

func hasEntries(sent Message) bool { return len(sent.raft.GetEntries()) > 0 }

// A start does without a suspended voter even if that leads, and so still holds what the earlier run acknowledged.
func TestASuspendedLeaderCountsNoEarlierRun(t *testing.T) {
	s, m := serving(t, 3, suspending)
	a, b, c := m[0], m[1], m[2]
	campaigns := func(from string, sent Message) bool {
		return sent.raft.GetType() == raftpb.MsgPreVote && from != c.name
	}

	// c has its own suspension, and so the whole log. It wins the election that follows a's restart.
	s.change(t, a, a.node.membership.Suspend([]string{c.name}))
	s.step()
	s.powerCut(a)
	s.packets = nil
	s.blocked = func(from, _ string, sent Message) bool { return campaigns(from, sent) || hasEntries(sent) }
	require.True(t, s.until(200, func() bool { return s.leader() == c }), "%s", s)
	s.run(greetTicks)
	putBackA, putBackB := s.copyOf(a), s.copyOf(b)

	// a acknowledges all that c appends, and recovers on an old disk and b's word before b has them.
	s.blocked = func(from, to string, sent Message) bool {
		return campaigns(from, sent) || to == b.name && len(sent.raft.GetEntries()) > 0 || from == b.name && to == c.name && sent.kind != kindRaft
	}
	s.propose(c)
	s.run(2)
	require.Equal(t, c.node.last, a.node.durable)
	s.hears = func(from, to *machine) bool { return from == b || to == b }
	putBackA()
	require.True(t, s.until(10, func() bool { return !a.forgetful }), "%s", s)

	// b has them too, before its next greeting tells c of a's start. Then b's disk goes back.
	s.blocked = func(from, to string, sent Message) bool {
		return campaigns(from, sent) || from == b.name && (to == a.name || sent.kind != kindRaft)
	}
	s.run(5)
	s.isolate(c)
	s.packets, s.blocked = nil, nil
	putBackB()
	require.True(t, s.commits(resumesWithin) || s.violation != nil, "%s", s)
	require.NoError(t, s.violation)
}

// The index of the change that it lost may be far beyond the end of the log.
func TestALeaderThatOnceLostAChangeOfMembersStillSuspends(t *testing.T) {
	s, m := serving(t, 3, suspending)
	s.isolate(m[0])
	for range 100 {
		s.propose(m[0])
	}
	s.change(t, m[0], m[0].node.membership.With(entry.Replica{Name: "a", Addr: "moved:1"}))
	require.True(t, s.until(100, func() bool { return s.leader() != nil && s.leader() != m[0] }))
	s.isolate()
	require.True(t, s.serves(200))
	s.on(s.leader(), func(n *Node) { require.True(t, n.HandOverTo(m[0].name)) })
	require.True(t, s.until(100, func() bool { return s.leader() == m[0] }))
	s.kill(m[2])
	require.True(t, s.until(suspendedWithin, func() bool { return s.membership.Suspends(m[2].name) }))
}

// Otherwise a voter could hold a term from after a recovery, and still count the run before it.
func TestNoTermReachesAVoterThatHasNotHeardOfARestart(t *testing.T) {
	s, m := serving(t, 5, Config{})
	unaware, term := m[4], m[4].term()
	s.blocked = func(_, to string, sent Message) bool { return to == unaware.name && !sent.kind.replicates() }
	s.powerCut(m[3])
	require.True(t, s.until(50, m[3].node.caughtUp))
	s.on(m[0], func(n *Node) { require.True(t, n.HandOverTo(m[1].name)) })
	s.run(40)
	require.Greater(t, m[1].term(), term)
	require.Equal(t, term, unaware.term())
	s.blocked = nil
	require.True(t, s.serves(200))
}

// The force has ended the suspension, so that voter may have made a quorum since.
func TestAForcesTermMakesARestartWaitForEveryVoter(t *testing.T) {
	s, m := withSuspended(t, 3, 1)
	s.kill(m[1])
	s.isolate()
	s.run(100)
	s.blocked = func(_, _ string, sent Message) bool { return sent.kind.replicates() }
	s.force(m[0])
	s.isolate(m[2])
	s.start(m[1])
	s.run(10)
	require.Equal(t, []string{m[2].name}, m[1].node.Waiting())
}

func TestARestartWaitsForAVoterThatItsOwnLogReinstates(t *testing.T) {
	s, m := withSuspended(t, 3, 1)
	s.isolate(m[1:]...)
	s.change(t, m[0], m[0].node.membership.Reinstate([]string{m[2].name}))
	s.run(2)
	s.powerCut(m[0])
	s.isolate(m[2])
	s.run(100)
	require.Equal(t, []string{m[2].name}, m[0].node.Waiting())
}

// The suspension could not commit until the other had caught up, which can take hours, and the leader would not count the voter meanwhile.
func TestAVoterIsNotSuspendedWhileTheRestCannotCommit(t *testing.T) {
	for _, behind := range []bool{true, false} {
		s, m := serving(t, 3, suspending)
		s.blocked = func(_, to string, sent Message) bool { return to == m[1].name && len(sent.raft.GetEntries()) > 0 }
		if behind {
			require.True(t, s.commits(10))
		}
		s.kill(m[2])
		if !behind { // It has all that is committed, and takes no more.
			s.propose(m[0])
		}
		s.run(40)
		s.start(m[2])
		require.True(t, s.commits(resumesWithin), "%s", s)

		s.kill(m[2])
		s.run(40)
		s.blocked = nil
		require.True(t, s.until(40, func() bool { return s.membership.Suspends(m[2].name) }))
	}
}

// A voter answers before it has recovered. A change that it found in the leader's log would make it wait for the dead one.
func TestNoPromotionBesideASuspendedVoterOvertakesARecovery(t *testing.T) {
	for phase := range quorumTicks {
		s, voter := withPromotionDue(t)
		leader := s.leader()
		s.kill(voter)
		s.run(phase)
		leader.slowness = 4
		s.start(voter)
		require.True(t, s.commits(resumesWithin), "%d: %s", phase, s)
	}
}

// The reinstatement could not commit until the other had caught up, and a restart would meanwhile wait for both suspended voters.
func TestAVoterIsNotReinstatedWhileTheRestCannotCommit(t *testing.T) {
	s, m := withSuspended(t, 5, 2)
	s.kill(m[4])
	s.blocked = func(_, to string, sent Message) bool { return to == m[1].name && len(sent.raft.GetEntries()) > 0 }
	s.forget(m[1], &disk{})
	s.run(20)
	s.isolate()
	s.run(20)
	s.powerCut(m[0])
	s.blocked = nil
	require.True(t, s.commits(resumesWithin), "%s", s)
	require.True(t, s.until(50, func() bool { return !s.membership.Suspends(m[3].name) }))
	require.NoError(t, s.violation)
}
