package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

// nobodyRan is the worst that a catalog can say.
func nobodyRan(string) bool { return true }

// withAbsentLearner has the voters a and b, and the learner c, which is down.
func withAbsentLearner(t *testing.T, neverRan func(string) bool) (s *sim, leader, follower, learner *machine) {
	t.Helper()
	s = newSim(1, 2, 1, Config{NeverRan: neverRan})
	require.True(t, s.serves(200))
	leader, follower, learner = s.leader(), s.machine("a"), s.machine("c")
	if follower == leader {
		follower = s.machine("b")
	}
	s.crash(learner)
	s.change(t, leader, leader.node.membership.With(entry.Replica{Name: learner.name, Learner: true}))
	require.True(t, s.commits(100))
	s.run(20)
	return s, leader, follower, learner
}

func TestTwoVotersWaitOnlyForALearnerThatHasRun(t *testing.T) {
	for _, neverRan := range []bool{true, false} {
		s, leader, follower, _ := withAbsentLearner(t, func(string) bool { return neverRan })
		s.powerCut(leader, follower)
		require.Equal(t, neverRan, s.commits(200))
		require.NoError(t, s.violation)
	}
}

func TestTwoVotersWaitForALearnerWhosePromotionOneOfThemHolds(t *testing.T) {
	s, leader, follower, learner := withAbsentLearner(t, nobodyRan)
	putBack := s.copyOf(leader)
	s.blocked = func(_, to string, _ Message) bool { return to == follower.name && follower.node.standing().changing }
	s.start(learner)
	require.True(t, s.until(200, func() bool { return len(leader.node.membership.Voters()) == 3 }))
	s.blocked = nil
	s.crash(follower)
	require.Len(t, follower.view.Voters(), 2, "it has the promotion, and does not know that to be committed")
	require.True(t, s.commits(100))
	s.crash(learner)
	s.packets = nil
	putBack()
	s.start(follower)
	require.False(t, s.commits(200))
	s.start(learner)
	require.True(t, s.commits(300))
	require.NoError(t, s.violation)
}

func TestRandomFaultsOfTwoVotersAndTheirLearners(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		require.NoError(t, simulate(seed, 2, 2, Config{NeverRan: nobodyRan}).violation, "seed %d", seed)
	}
}
