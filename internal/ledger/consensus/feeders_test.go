package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// busy returns zoned replicas under a load that counts as heavy.
func busy(t *testing.T) (*sim, []*machine) {
	t.Helper()
	s, m := zoned(t)
	for _, each := range m {
		each.node.cfg.heavyBytes = 1
	}
	s.carried(m[0], 10)
	return s, m
}

// mostCopies returns the most copies of each entry that any replica sends, in so many steps.
func (s *sim) mostCopies(leader *machine, steps int) (most float64) {
	sent := map[byte]int{}
	for pair, count := range s.carried(leader, steps) {
		sent[pair[0]] += count
		most = max(most, float64(sent[pair[0]])/float64(steps))
	}
	return most
}

// longestWait returns the most steps that an entry waits to be committed, when one is proposed at each.
func (s *sim) longestWait(leader *machine, steps int) (longest int) {
	for range steps {
		s.carried(leader, 1)
		longest = max(longest, int(leader.node.last.Index-leader.node.commit))
	}
	return longest
}

func TestAFrozenFollowerDelaysNoSaveAndLeavesNoOtherBehind(t *testing.T) {
	for frozen := 1; frozen < 5; frozen++ {
		s, m := busy(t)
		m[frozen].frozen = true
		require.LessOrEqual(t, s.longestWait(m[0], 2*steadyTicks), lateTicks+1, "%d", frozen)
		require.InDelta(t, 2, s.mostCopies(m[0], 50), 0.05, "%d", frozen)
		for _, each := range m {
			require.True(t, each.frozen || each.node.last.Index+2 >= m[0].node.last.Index, "%s is behind", each.name)
		}
	}
}

func TestAFollowerThatAnswersAndPassesNothingOnDelaysFewSaves(t *testing.T) {
	s, m := busy(t)
	s.hears = func(from, to *machine) bool { return from != m[1] || to == m[0] }
	var delays int
	for range 100 {
		if wait := s.longestWait(m[0], 20); wait > 1 {
			delays++
			require.LessOrEqual(t, wait, lateTicks+1)
		}
	}
	require.LessOrEqual(t, delays, 6, "each try at that feeder is to come later than the last")
}

// thin lets a replica send so many entries in a step, in all. Its peers take turns.
func (s *sim) thin(m *machine, entries float64) {
	room, at, waiting := 0.0, s.now, map[string]bool{}
	var last string
	s.blocked = func(from, to string, sent Message) bool {
		if from != m.name || !sent.Appends() {
			return false
		}
		if s.now > at {
			room, at = min(room, 0)+entries, s.now
			if len(waiting) > 1 {
				waiting = map[string]bool{last: true}
			} else {
				clear(waiting)
			}
		}
		if waiting[to] = waiting[to] || room <= 0; waiting[to] {
			return true
		}
		room, last = room-float64(len(sent.raft.GetEntries())), to
		return false
	}
}

func TestASlowFollowerLeavesNoOtherBehind(t *testing.T) {
	s, m := busy(t)
	s.blocked = func(_, to string, sent Message) bool {
		return to == m[3].name && sent.Appends() && s.now%(3*slowTicks) != 0
	}
	s.carried(m[0], 3*slowTicks-1-s.now%(3*slowTicks))
	s.carried(m[0], 2*slowTicks)
	require.GreaterOrEqual(t, m[4].node.last.Index+2, m[0].node.last.Index)
}

func TestNoSaveWaitsForAReplicaThatIsStillCatchingUp(t *testing.T) {
	s, m := busy(t)
	s.crash(m[1])
	s.carried(m[0], slowTicks)
	s.start(m[1])
	s.blocked = func(_, to string, sent Message) bool {
		return to == m[1].name && sent.Appends() && sent.raft.GetIndex()+3*lagTicks > m[0].node.last.Index
	}
	s.carried(m[0], 5)
	for range 3 * steadyTicks {
		require.Zero(t, s.longestWait(m[0], 1))
		require.False(t, m[0].node.peer(m[1].name).route.needed)
	}
}

func TestAFeederKeepsNoDeadLeaderAlive(t *testing.T) {
	s, m := busy(t)
	s.propose(m[0])
	s.deliver()
	s.deliver()
	m[0].frozen, m[1].frozen = true, true
	s.run(doubtTicks)
	require.GreaterOrEqual(t, m[4].node.election.silent, doubtTicks-1)
	require.True(t, s.until(leastLease+3*turnTicks-doubtTicks, func() bool { return s.leader() != m[0] && s.leader() != nil }), "%s", s)
}

func TestAFeederKeepsItsPlaceBehindAQueue(t *testing.T) {
	s, m := busy(t)
	m[0].node.SetGrace(m[1].name, time.Second)
	s.blocked = func(from, to string, _ Message) bool { return from == m[1].name && to == m[0].name }
	require.Equal(t, lagTicks-1, s.carried(m[0], lagTicks-1)[m[0].name+m[1].name])
}

func TestAFollowerLeavesAFeederWhoseLinkIsTooThin(t *testing.T) {
	s, m := zoned(t)
	m[0].node.cfg.Congested = func(name string) bool { return name == m[2].name }
	s.thin(m[2], 0.5)
	s.carried(m[0], slowTicks)
	require.GreaterOrEqual(t, m[4].node.last.Index+2, m[0].node.last.Index)
}

func TestANewLeaderUnderAHeavyLoadStartsWithThoseThatKeepUp(t *testing.T) {
	s, m := busy(t)
	s.blocked = func(_, to string, sent Message) bool { return to == m[3].name && len(sent.raft.GetEntries()) > 0 }
	s.carried(m[0], 100)
	m[2].node.SetDistances(m[0].node.distances)
	s.on(m[0], func(n *Node) { require.True(t, n.HandOverTo(m[2].name)) })
	require.True(t, s.until(10, func() bool { return s.leader() == m[2] }))
	require.LessOrEqual(t, s.longestWait(m[2], openingTicks), lateTicks)
	require.False(t, m[2].node.peer(m[3].name).route.needed)
}

func TestUnderAHeavyLoadTheLinkThatTheNextLeaderNeedsIsInUse(t *testing.T) {
	s, m := busy(t)
	m[0].node.SetDistances(s.distancesOf(m, [3][3]int{{1, 10, 14}, {10, 1, 19}, {14, 19, 1}}))
	s.carried(m[0], lagTicks)
	require.Equal(t, map[string]int{
		m[0].name + m[1].name: 50, m[0].name + m[2].name: 50, m[1].name + m[3].name: 50, m[2].name + m[4].name: 50,
	}, s.carried(m[0], 50))
}

func TestAStarvedFeederHoldsItsFollowerUpForUnderASecond(t *testing.T) {
	for _, pace := range []float64{0.2, 0.6, 0.9} {
		s, m := busy(t)
		s.starve(m[2], pace)
		var lagging int
		for range 4 * steadyTicks {
			if s.carried(m[0], 1); m[4].node.last.Index+lagTicks < m[0].node.last.Index {
				lagging++
			}
		}
		require.Less(t, lagging, lagTicks, pace)
	}
}

func TestAChangeOfFeederSendsOnlyWhatIsUnacknowledgedAgain(t *testing.T) {
	s, m := busy(t)
	m[2].frozen = true
	carried := s.carried(m[0], steadyTicks)
	require.LessOrEqual(t, carried[m[0].name+m[4].name]+carried[m[1].name+m[4].name]+carried[m[3].name+m[4].name], steadyTicks+1)
	require.GreaterOrEqual(t, m[4].node.last.Index+2, m[0].node.last.Index)
}
