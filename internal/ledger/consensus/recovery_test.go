package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// putBack restarts a replica on an old disk, with no note to show that.
func (s *sim) putBack(m *machine, old *disk) {
	s.crash(m)
	m.disk, m.progress, m.forgetful = old.clone(), Progress{}, true
	s.start(m)
}

func between(from, to string, a, b *machine) bool {
	return from == a.name && to == b.name || from == b.name && to == a.name
}

// Only two of five lose their disks, and the third holder of the entry has answered before it got it.
func TestAnAnswerFromBeforeACommitDoesNotCloseARound(t *testing.T) {
	t.Run("all are active", func(t *testing.T) {
		s, m := serving(t, 5, Config{})
		commitAfterAnAnswer(t, s, m)
	})
	t.Run("one is suspended", func(t *testing.T) {
		s, m := withSuspended(t, 5, 1)
		commitAfterAnAnswer(t, s, m)
	})
}

func commitAfterAnAnswer(t *testing.T, s *sim, m []*machine) {
	t.Helper()
	leader, first, holder := m[0], m[1], m[2]
	old, committed := first.disk.clone(), len(s.committed)
	s.blocked = func(from, to string, _ Message) bool { return !between(from, to, leader, first) }
	s.propose(leader)
	s.run(2)

	s.putBack(first, old)
	s.blocked = func(from, to string, _ Message) bool { return !between(from, to, first, holder) }
	require.True(t, s.until(8, func() bool { return len(first.node.recovery.answers) == 1 }))

	// The holder's acknowledgement reaches the leader before its next greeting, which tells of the new run.
	s.blocked = func(from, to string, sent Message) bool {
		return !between(from, to, leader, holder) || !sent.kind.replicates()
	}
	require.True(t, s.until(8, func() bool { return len(s.committed) > committed }))

	s.putBack(leader, old)
	s.packets = nil
	s.cutOff(holder)
	served := s.serves(200)
	require.NoError(t, s.violation)
	require.False(t, served)
	require.Equal(t, []string{holder.name}, first.node.Waiting())

	s.blocked, s.hears = nil, nil
	require.True(t, s.serves(200))
	require.NoError(t, s.violation)
}

// Its disk may have been put back, after a peer that had already answered twice caught up from it.
func TestAVoterThatRestartsBetweenItsAnswersMakesAllAnswerAgain(t *testing.T) {
	s, m := serving(t, 5, Config{})
	asker, restarter := m[0], m[1]
	s.crash(asker)
	s.start(asker)
	recovery := &asker.node.recovery
	s.blocked = func(from, to string, sent Message) bool {
		return sent.kind.replicates() || recovery.earlier != nil && between(from, to, asker, restarter)
	}
	require.True(t, s.until(50, func() bool { return recovery.earlier != nil && len(recovery.answers) == 3 }))

	s.crash(restarter)
	s.start(restarter)
	s.packets = nil
	s.blocked = func(from, to string, _ Message) bool { return !between(from, to, asker, restarter) }
	s.run(50)
	require.False(t, recovery.settled)

	s.blocked = nil
	require.True(t, s.until(50, func() bool { return recovery.settled }))
	require.True(t, s.serves(200))
	require.NoError(t, s.violation)
}

func TestAnEmptiedReplicaKeepsTheTermOfItsNote(t *testing.T) {
	t.Parallel()
	s := newSim(1, 3, 0, Config{})
	require.True(t, s.serves(1000))
	m := s.machine("a")
	won := m.node.state.Term + 5 // Only its note remembers that.
	s.crash(m)
	m.disk, m.progress.term = &disk{}, won
	s.blocked = func(string, string, Message) bool { return true }
	for range 2 {
		s.crash(m)
		s.start(m)
		s.run(5)
	}
	s.blocked = nil
	require.True(t, s.serves(1000))
	require.GreaterOrEqual(t, m.node.recovery.spent, won)
}

// With three replicas a round asks once, and can miss a committed entry only if its own replica forgot nothing.
func TestARoundThatStraddlesTwoLostDisksLosesNothing(t *testing.T) {
	s, m := serving(t, 3, Config{})
	leader, holder, asker := m[0], m[1], m[2]
	putBackLeader, putBackHolder := s.copyOf(leader), s.copyOf(holder)
	s.isolate(asker)
	require.True(t, s.commits(10))
	committed := end(s.committed)

	// The asker hears the holder before that has caught up, and the leader once that has lost its disk in turn.
	s.packets, s.hears = nil, nil
	putBackHolder()
	s.powerCut(asker)
	s.onlyAmong(holder, asker)
	s.run(4)
	s.blocked = func(from, to string, _ Message) bool { return from != holder.name && to != holder.name }
	s.hears = func(from, to *machine) bool { return from != holder || to != asker || !holder.node.recovery.settled }
	require.True(t, s.until(200, func() bool { return !holder.forgetful }), "%s", s)
	putBackLeader()
	s.packets, s.blocked = nil, nil
	s.onlyAmong(leader, asker)
	require.True(t, s.until(20, asker.node.caughtUp), "%s", s)
	require.True(t, asker.node.recovery.floor.Behind(committed))

	require.False(t, s.commits(resumesWithin), "the replica that did forget waits for the holder")
	s.isolate()
	require.True(t, s.serves(200))
	require.NoError(t, s.violation)
}
