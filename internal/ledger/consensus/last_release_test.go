package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// midUpgrade has every follower answer as one of release 0.7.0.
var midUpgrade = Config{skipComparing: true, Unfed: func() bool { return true }}

func TestAFollowerOfTheLastReleaseDoesNotCountForWhatAForceGaveUp(t *testing.T) {
	for name, c := range map[string]struct {
		applied bool
		tail    int // entries that it does not know to be committed
	}{
		"it has yet to apply that":                  {},
		"it has applied that, and gets no greeting": {applied: true},
		"its log ends past the leader's":            {tail: 5},
	} {
		t.Run(name, func(t *testing.T) {
			s, m := serving(t, 3, midUpgrade)
			emptied, left, leader := m[0], m[1], m[2]
			s.cutOff(leader)
			left.stuck = !c.applied
			s.carried(emptied, 30)
			s.run(2 * heartbeatTicks)
			givenUp := left.node.commit
			s.blocked = func(from, to string, _ Message) bool { return to != left.name || from != emptied.name }
			for range c.tail {
				s.propose(emptied)
				s.step()
			}

			s.packets, s.excused = nil, true
			s.hears = func(from, to *machine) bool { return from != left && to != left }
			s.blocked = nil
			s.forget(emptied, &disk{})
			s.run(50)
			require.NoError(t, s.forceAt(emptied, s.clock()))
			leader.stuck = true
			require.True(t, s.until(200, func() bool { return s.leader() == leader }), "%s", s)

			// They greet each other only while the leader has applied nothing that would show the conflict.
			s.hears = nil
			s.blocked = func(from, to string, sent Message) bool {
				return (from == left.name || to == left.name) && (sent.kind == kindRaft || from == emptied.name)
			}
			s.run(2 * greetTicks)
			s.packets = slices.DeleteFunc(s.packets, func(p *packet) bool { return p.to == left.name })
			s.blocked = func(_, to string, _ Message) bool { return to == left.name }
			leader.stuck = false
			require.True(t, s.until(200, func() bool { return leader.node.applied >= leader.node.ledFrom }), "%s", s)
			s.packets, s.blocked = nil, nil
			if c.applied {
				s.blocked = func(_, to string, sent Message) bool { return to == left.name && sent.kind != kindRaft }
			}

			s.hears = func(from, to *machine) bool { return from != emptied && to != emptied }
			committed := leader.node.commit
			for leader.node.last.Index < givenUp && leader.node.Status().Leader {
				s.propose(leader)
			}
			s.run(2 * quorumTicks)
			require.Equal(t, leader.term(), left.term(), "it follows the leader")
			require.Equal(t, c.tail > 0, left.node.last.Index > leader.node.last.Index)
			require.Equal(t, committed, leader.node.commit, "only the leader has the later entries")
		})
	}
}

func TestAFollowerOfTheLastReleaseCountsOnceItsOldTailIsReplaced(t *testing.T) {
	s, m := serving(t, 3, midUpgrade)
	s.cutOff(m[0])
	for range 50 {
		s.propose(m[0])
	}
	require.True(t, s.until(200, func() bool { return s.leader() != m[0] && s.leader().node.applied >= s.leader().node.ledFrom }))
	leader, other := m[1], m[2]
	if s.leader() == other {
		leader, other = other, leader
	}
	s.packets = nil
	s.cutOff(other)
	s.propose(leader)
	require.True(t, s.until(3*greetTicks, func() bool { return leader.node.commit == leader.node.last.Index }), "%s", s)
	require.NoError(t, s.violation)
}

func TestRandomFaultsAndForcesInMidUpgrade(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed | 1; seed < *firstSeed+*seeds/2; seed += 2 { // An even seed would play later versions too.
				require.NoError(t, simulate(seed, replicas, 0, midUpgrade, packing).violation, "seed %d", seed)
				require.NoError(t, operate(seed, 3, replicas-3, nothing, func(s *sim) { s.rules = midUpgrade }).violation, "seed %d", seed)
			}
		})
	}
}
