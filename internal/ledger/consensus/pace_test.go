package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

func TestDeadFeedersAreReplacedThoughThoseTheyFedAreBehind(t *testing.T) {
	s, m := zoned(t)
	s.blocked = func(_, _ string, message Message) bool { return message.kind == kindFed }
	s.carried(m[0], 2*heartbeatTicks+1)
	m[1].frozen, m[2].frozen = true, true
	before := m[0].node.last.Index
	s.carried(m[0], slowTicks/3)
	require.Greater(t, m[0].node.commit, before)
}

func TestALearnerGetsItsVoteAtThePeakUnlessItIsTooFar(t *testing.T) {
	for trip, promoted := range map[int]bool{8: true, 2 * behindTicks: false} {
		s := newSim(1, 3, 1, Config{})
		require.True(t, s.serves(200))
		leader, sentAt := s.leader(), map[*packet]int{}
		s.on(leader, func(n *Node) { _, _ = n.ProposeMembership(n.membership.With(entry.Replica{Name: "d", Learner: true})) })
		for range 300 {
			for range 25 {
				s.propose(leader)
			}
			// Its answers take the whole round trip.
			s.blocked = func(from, _ string, _ Message) bool { return from == "d" }
			s.step()
			s.blocked = nil
			for _, p := range s.packets {
				if sentAt[p] == 0 && p.from == "d" {
					sentAt[p], p.due = s.now, s.now+trip
				}
			}
			s.deliver()
		}
		require.NoError(t, s.violation)
		require.Equal(t, promoted, len(s.membership.Voters()) == 4, "%d ticks away", trip)
	}
}
