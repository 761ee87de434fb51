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
		require.ErrorContains(t, s.violation, "lost entry")
	}
	knowntest.Fails(t, "k4-copied-majority", func(t require.TestingT) { require.NoError(t, s.violation) })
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
