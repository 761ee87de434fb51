//go:build known

package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/ledger/entry"
)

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
