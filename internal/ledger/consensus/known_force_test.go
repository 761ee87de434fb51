//go:build known

package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/ledger/entry"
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

func TestKnownAForceThatLeavesOutTheLastForcesLeaderCanStopTheLedger(t *testing.T) {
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
	if !resumed {
		require.Contains(t, s.String(), "have committed different entries")
	}
	knowntest.Fails(t, "forces-in-a-row-stop-the-ledger", func(t require.TestingT) { require.True(t, resumed) })
}

func TestKnownAReplicaThatAForceGaveUpHoldsUpTheStartOfALaterMember(t *testing.T) {
	resumes := func(emptied bool) bool {
		s := newSim(1, 3, 2, suspending)
		require.True(t, s.serves(200))
		givenUp, later := s.leader(), s.machine("d")
		rest := slices.DeleteFunc(slices.Clone(s.machines[:3]), func(m *machine) bool { return m == givenUp })
		s.cutOff(rest[1])
		s.carried(givenUp, 10)
		s.crash(givenUp)
		s.forget(rest[0], &disk{})
		s.blocked = nil
		forced := s.forceWithout(givenUp)
		require.True(t, s.until(2*suspendedWithin, func() bool { return s.membership.Suspends(givenUp.name) }))
		s.run(20)

		leader := s.leader()
		add := func(name string) {
			s.change(t, leader, leader.node.membership.With(entry.Replica{Name: name, Learner: true}))
		}
		add(later.name)
		require.True(t, s.until(500, func() bool { s.propose(leader); return len(s.membership.Voters()) == 4 }))
		s.run(20)
		add("e") // A change that is in a log, and not committed, makes a start wait for every suspended voter.
		s.work(leader)
		s.powerCut(append(forced, later)...)
		s.packets = nil
		if emptied {
			givenUp.disk, givenUp.forgetful = &disk{}, true
		}
		s.start(givenUp)
		resumed := s.commits(1000)
		if require.NoError(t, s.violation); !resumed {
			require.Equal(t, []string{givenUp.name}, later.node.Waiting())
		}
		return resumed
	}
	require.True(t, resumes(true))
	resumed := resumes(false)
	knowntest.Fails(t, "given-up-replica-holds-up-a-start", func(t require.TestingT) { require.True(t, resumed) })
}
