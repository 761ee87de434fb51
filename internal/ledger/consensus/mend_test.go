package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

// starve lets a replica take so many entries in a step, from all its peers together.
func (s *sim) starve(m *machine, entries float64) {
	room, at := 0.0, s.now
	s.blocked = func(_, to string, sent Message) bool {
		if to != m.name || !sent.Appends() {
			return false
		}
		if s.now > at {
			room, at = min(room, 0)+entries, s.now
		}
		if room <= 0 {
			return true
		}
		room -= float64(len(sent.raft.GetEntries()))
		return false
	}
}

func TestAStarvedFollowerCostsNoMoreThanADeadOne(t *testing.T) {
	for starved := 1; starved < 5; starved++ {
		for _, pace := range []float64{0.2, 0.6, 0.9} {
			s, m := chained(t)
			s.starve(m[starved], pace)
			require.LessOrEqual(t, s.longestWait(m[0], 2*steadyTicks), lagTicks, "%d at %v", starved, pace)
			require.Zero(t, s.longestWait(m[0], 4*steadyTicks), "%d at %v", starved, pace)
			require.InDelta(t, 1, s.mostCopies(m[0], 50), 0.1, "%d at %v", starved, pace)
			for _, each := range m {
				require.True(t, each == m[starved] || each.node.last.Index+2 >= m[0].node.last.Index, "%s is behind %d at %v", each.name, starved, pace)
			}
		}
	}
}

func TestAFeederWhoseLinkIsTooThinLeavesTheHeadOfTheChain(t *testing.T) {
	s, m := chained(t)
	s.thin(m[1], 0.7)
	s.carried(m[0], 2*steadyTicks)
	var blamed []string
	for _, each := range m[1:] {
		if m[0].node.peer(each.name).route.blamed.until > 0 {
			blamed = append(blamed, each.name)
		}
	}
	require.Equal(t, []string{m[1].name, m[2].name}, blamed)
}

func TestALeaderWhoseOwnLinkHasAQueueSendsNoSecondCopy(t *testing.T) {
	s, m := chained(t)
	m[0].node.cfg.Congested = func(string) bool { return true }
	s.thin(m[0], 0.9)
	require.Zero(t, s.carried(m[0], 3*steadyTicks)[m[0].name+m[2].name])
}

func TestAFollowerThatCatchesUpIsNotPutBehindOneThatHasLess(t *testing.T) {
	s, m := chained(t)
	s.crash(m[3])
	s.carried(m[0], 400)
	s.crash(m[4])
	s.carried(m[0], 100)
	s.starve(m[3], 1)
	s.start(m[3])
	s.carried(m[0], lagTicks)
	s.start(m[4])
	s.carried(m[0], slowTicks)
	require.GreaterOrEqual(t, m[4].node.last.Index+2, m[0].node.last.Index)
}

func TestAFollowerThatHoldsSavesUpFeedsNobody(t *testing.T) {
	s, m := chained(t)
	s.crash(m[3])
	s.crash(m[4])
	s.carried(m[0], 100)
	s.starve(m[2], 0.8)
	s.carried(m[0], slowTicks)
	s.start(m[3])
	require.Zero(t, s.carried(m[0], slowTicks)[m[2].name+m[3].name])
	require.GreaterOrEqual(t, m[3].node.last.Index+2, m[0].node.last.Index)
}

func TestCatchingUpDoesNotYieldToSavesThatWaitElsewhere(t *testing.T) {
	s, m := chained(t)
	m[0].node.cfg.Congested = func(string) bool { return true }
	s.thin(m[0], 0.9)
	s.carried(m[0], steadyTicks)
	require.Positive(t, m[0].node.chain.late)
	require.Equal(t, spare, m[0].node.peer(m[3].name).route.order.haste)
}

const loadBytes = 16 << 10

// load adds an entry of loadBytes at each step.
func (s *sim) load(leader *machine, steps int) {
	for range steps {
		s.on(leader, func(n *Node) {
			_, _ = n.Propose(entry.Command{Kind: entry.KindSave, Payload: make([]byte, loadBytes)}.Append(nil))
		})
		s.step()
	}
}

func TestAStreamLeavesLittleWaitingForItsLink(t *testing.T) {
	s, m := serving(t, 3, Config{})
	s.run(openingTicks)
	m[0].node.cfg.Queued = func(name string) (bytes int) {
		for _, f := range m[0].node.peer(name).stream.open {
			bytes += f.bytes
		}
		return bytes
	}
	s.blocked = func(_, to string, sent Message) bool { return to == m[1].name && sent.Appends() }
	s.load(m[0], 30)
	require.LessOrEqual(t, m[0].node.cfg.Queued(m[1].name), (queuedTicks+2)*loadBytes)
	s.blocked = nil
	s.load(m[0], lagTicks)
	require.Equal(t, m[0].node.last, m[1].node.last)
}

func TestAFeederThatMustOftenWaitForItsLinkLosesNoGround(t *testing.T) {
	s, m := chained(t)
	m[3].node.cfg.Congested = func(string) bool { return true } // So its allowance stays small.
	m[3].node.cfg.Queued = func(string) int { return s.now % owedTicks * mostWindow }
	for range 3 * steadyTicks {
		s.load(m[0], 1)
		require.GreaterOrEqual(t, m[4].node.last.Index+lagTicks, m[0].node.last.Index)
	}
}

func TestALeaderThatGaveWayForBeingSlowIsNotPutFirst(t *testing.T) {
	s, m := chained(t)
	m[1].node.SetDistances(m[0].node.distances)
	for _, each := range m {
		m[1].node.SetApplyTime(each.name, 2*time.Microsecond)
	}
	m[1].node.SetApplyTime(m[0].name, 8*time.Microsecond)
	s.on(m[0], func(n *Node) { require.True(t, n.HandOverTo(m[1].name)) })
	require.True(t, s.until(10, func() bool { return s.leader() == m[1] }))
	s.carried(m[1], openingTicks)
	require.False(t, m[1].node.peer(m[0].name).route.needed)
}

func TestAShortStopMovesNobodyWhenEveryFollowerIsNeeded(t *testing.T) {
	s, m := chained(t)
	s.crash(m[3])
	s.crash(m[4])
	s.carried(m[0], 100)
	s.blocked = func(_, to string, sent Message) bool { return to == m[1].name && sent.Appends() }
	require.Zero(t, s.carried(m[0], lagTicks)[m[0].name+m[2].name])
}

func TestAFirstFollowerThatKeepsStoppingBrieflyLeavesItsPlace(t *testing.T) {
	s, m := chained(t)
	s.blocked = func(_, to string, sent Message) bool { return to == m[1].name && sent.Appends() && s.now%20 < 5 }
	s.carried(m[0], steadyTicks)
	require.False(t, m[0].node.peer(m[1].name).route.needed)
}

func TestAFeederYieldsToSavesOnlyWhileTheyWaitForItsOwnLink(t *testing.T) {
	for _, queued := range []int{0, 2 * loadBytes} {
		s, m := chained(t)
		s.crash(m[3])
		s.crash(m[4])
		s.load(m[0], 300)
		m[1].node.cfg.Queued = func(name string) int { return map[string]int{m[2].name: queued}[name] }
		s.starve(m[2], 0.8)
		s.load(m[0], slowTicks)
		s.start(m[3])
		s.load(m[0], steadyTicks)
		require.Equal(t, queued == 0, m[3].node.last.Index+lagTicks >= m[0].node.last.Index, queued)
	}
}

func TestALeaderThatIsLeftAloneIsNoLongerLate(t *testing.T) {
	s, m := serving(t, 1, Config{})
	m[0].node.chain.late = fullTicks // as when its last follower was removed for being slow
	s.run(2)
	require.False(t, m[0].node.Late())
}

func TestAFollowerLeavesAFeederThatKeepsUpAndPassesLittleOn(t *testing.T) {
	s, m := chained(t)
	s.thin(m[3], 0.25)
	m[0].node.SetApplyTime(m[3].name, 4*time.Microsecond)
	m[0].node.SetApplyTime(m[4].name, 2*time.Microsecond)
	var most uint64
	for range 2 * mostStandTicks {
		s.carried(m[0], 1)
		most = max(most, m[0].node.last.Index-m[4].node.last.Index)
	}
	require.LessOrEqual(t, most, uint64(steadyTicks))
	require.GreaterOrEqual(t, min(m[3].node.last.Index, m[4].node.last.Index)+2, m[0].node.last.Index)
}

// tight returns a chain with no follower to spare.
func tight(t *testing.T) (*sim, []*machine) {
	t.Helper()
	s, m := chained(t)
	s.crash(m[3])
	s.crash(m[4])
	s.carried(m[0], 300)
	return s, m
}

func TestWithNoFollowerToSpareTheSlowerMachineGoesLastAndStaysThere(t *testing.T) {
	s, m := tight(t)
	m[0].node.SetApplyTime(m[2].name, 2*time.Microsecond)
	for _, took := range []time.Duration{4 * time.Microsecond, 2 * time.Microsecond, 0} {
		m[0].node.SetApplyTime(m[1].name, took)
		s.carried(m[0], lagTicks)
		require.Equal(t, map[string]int{m[0].name + m[2].name: 50, m[2].name + m[1].name: 50}, s.carried(m[0], 50), took)
	}
}

func TestAReplicaThatCatchesUpMovesNobodyThatSavesWaitFor(t *testing.T) {
	s, m := tight(t)
	m[0].node.SetApplyTime(m[1].name, 2*time.Microsecond)
	m[0].node.SetApplyTime(m[2].name, 4*time.Microsecond)
	m[0].node.cfg.Congested = func(name string) bool { return name == m[1].name }
	s.starve(m[3], 0.5)
	s.start(m[3])
	require.Zero(t, s.carried(m[0], 2*steadyTicks)[m[0].name+m[2].name])
}

func TestWithNoFollowerToSpareTheSlowerOfTwoIsNotTriedInFirstPlace(t *testing.T) {
	s, m := tight(t)
	s.starve(m[1], 0.9)
	first := s.blocked
	s.starve(m[2], 0.7)
	second := s.blocked
	s.blocked = func(from, to string, sent Message) bool { return first(from, to, sent) || second(from, to, sent) }
	require.Zero(t, s.carried(m[0], steadyTicks)[m[0].name+m[2].name])
}
