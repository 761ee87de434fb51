package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// forceWithout restarts two replicas of three, and forces them to go on without the third.
func (s *sim) forceWithout(absent *machine) (forced []*machine) {
	forced = slices.DeleteFunc(slices.Clone(s.machines[:3]), func(m *machine) bool { return m == absent })
	s.crash(absent)
	s.powerCut(forced...)
	s.packets = nil
	s.run(50)
	for _, m := range forced {
		s.force(m)
	}
	return forced
}

func TestAForceThatLeavesOutTheLastForcesLeaderDoesNotStopALedgerOfThree(t *testing.T) {
	play := func(commitsFirst bool) (s *sim, resumed bool) {
		s, m := serving(t, 3, Config{})
		founded := end(m[0].disk.entries).History()
		s.blocked = func(from, _ string, _ Message) bool { // Only the first force's leader learns that it has committed.
			n := s.machine(from).node
			return n != nil && n.fingerprint(n.commit).History() != founded
		}
		s.forceWithout(m[0])
		require.True(t, s.until(200, func() bool { return end(s.committed).History() != founded }))
		leftOut, first := s.leader(), end(s.committed).History()
		s.carried(leftOut, 2)

		s.blocked = func(_, _ string, sent Message) bool { return hasEntries(sent) && !commitsFirst }
		forced := s.forceWithout(leftOut)
		crossed := func(m *machine) bool { return end(m.disk.entries).History().Replaces(first) }
		require.True(t, s.until(200, func() bool { return slices.ContainsFunc(forced, crossed) }))
		require.Equal(t, commitsFirst, s.commits(50))
		s.powerCut(m...)
		s.packets, s.blocked = nil, nil
		resumed = s.commits(1000)
		require.NoError(t, s.violation)
		return s, resumed
	}
	_, resumed := play(true)
	require.True(t, resumed)
	s, resumed := play(false)
	require.True(t, resumed, s.String())
}
