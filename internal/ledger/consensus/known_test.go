//go:build known

package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownAReplicasMemoryThatIsResumedTwiceVotesOnBothSides(t *testing.T) {
	// A seed always gives the same run, so a second one has a copy of each replica's memory.
	s, again := newService(t, 1, 3, Config{}), newService(t, 1, 3, Config{})
	names := s.followers(s.leader())
	beside := s.machine(names[1:])
	s.twin = again.machine(names)
	s.machines = append(s.machines, s.twin)
	s.partTwins(1 << (names[1] - 'a'))
	withTwin := func(m *machine) bool { return m == s.twin || m == beside }
	s.moveAll(func(m *machine) bool { return !withTwin(m) })
	s.coordinators[0].reaches = withTwin
	s.play(200)
	if s.violation != nil {
		require.ErrorContains(t, s.violation, "lacks what was returned")
	}
	knowntest.Fails(t, "k4-copied-majority", func(t require.TestingT) { require.NoError(t, s.violation) })
}

// The simulation has no verifiers, and so stands for those that have forgotten a mark, or were never given one.
func TestKnownACopyOfACoordinatorServesTheOriginalsWhileItPromisesToATwin(t *testing.T) {
	s := newService(t, 1, 3, Config{})
	copied := *s.coordinators[2]
	withTwin, withOriginal := s.copyReplica(s.leader())
	s.moveAll(withTwin)
	s.restart(&copied)
	copied.reaches = withOriginal
	s.coordinators = append(s.coordinators, &copied)
	s.play(200)
	if s.violation != nil {
		require.ErrorContains(t, s.violation, "lacks what was returned")
	}
	knowntest.Fails(t, "verifiers-change-sides", func(t require.TestingT) { require.NoError(t, s.violation) })
}

func TestKnownAForceThatWasDroppedAfterItsNoticeStopsLaterProofs(t *testing.T) {
	s := newService(t, 1, 3, Config{Promising: func() bool { return true }})
	absent := s.leader()
	names := s.followers(absent)
	forced, other, history := s.machine(names), s.machine(names[1:]), absent.view.History
	s.crash(absent)
	s.restart(s.coordinators[2])
	s.crash(forced)
	s.start(forced)
	s.play(100)
	old, noted, view := other.disk.clone(), other.progress, other.view
	require.NoError(t, s.forceAt(forced, s.clock()))
	require.True(t, s.until(200, func() bool {
		s.serve()
		return s.tickets > 0
	}))
	s.crash(forced)
	s.crash(other)
	other.disk, other.progress, other.view = old, noted, view
	s.packets, s.events = nil, map[int][]func(){}
	s.revive()
	require.True(t, s.returns(500), "%s", s.sim)
	require.Equal(t, history, s.leader().view.History, "the force is dropped")
	s.play(2 * presentTicks)

	s.restartBesideTheDead(10)
	resumed := s.returns(300)
	knowntest.Fails(t, "dropped-force-stops-proofs", func(t require.TestingT) { require.True(t, resumed) })
}

func TestKnownOneFollowersGraceDelaysAFailover(t *testing.T) {
	s, m := serving(t, 3, Config{})
	m[2].node.SetGrace(m[0].name, time.Second)
	m[0].frozen = true
	replaced := func() bool { return s.leader() != m[0] && s.leader() != nil }
	soon := s.until(mostLease+voteTicks, replaced)
	require.True(t, s.until(200, replaced))
	knowntest.Fails(t, "one-far-follower-delays-failover", func(t require.TestingT) { require.True(t, soon) })
}
