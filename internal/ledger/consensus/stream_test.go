package consensus

import (
	"testing"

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
			s, m := busy(t)
			s.starve(m[starved], pace)
			require.LessOrEqual(t, s.longestWait(m[0], 2*steadyTicks), lagTicks, "%d at %v", starved, pace)
			require.Zero(t, s.longestWait(m[0], 4*steadyTicks), "%d at %v", starved, pace)
			require.InDelta(t, 2, s.mostCopies(m[0], 50), 0.1, "%d at %v", starved, pace)
			for _, each := range m {
				require.True(t, each == m[starved] || each.node.last.Index+2 >= m[0].node.last.Index, "%s is behind %d at %v", each.name, starved, pace)
			}
		}
	}
}

func TestAFollowerThatCatchesUpIsNotPutBehindOneThatHasLess(t *testing.T) {
	s, m := busy(t)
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
	for range 30 {
		s.load(m[0], 1)
		require.LessOrEqual(t, m[0].node.cfg.Queued(m[1].name), (queuedTicks+2)*loadBytes)
	}
	s.blocked = nil
	s.load(m[0], lagTicks)
	require.Equal(t, m[0].node.last, m[1].node.last)
}

func TestAFeederThatMustOftenWaitForItsLinkLosesNoGround(t *testing.T) {
	s, m := busy(t)
	m[2].node.cfg.Congested = func(string) bool { return true } // So its allowance stays small.
	m[2].node.cfg.Queued = func(string) int { return s.now % owedTicks * mostWindow }
	for range 3 * steadyTicks {
		s.load(m[0], 1)
		require.GreaterOrEqual(t, m[4].node.last.Index+lagTicks, m[0].node.last.Index)
	}
}

func TestALeaderThatIsLeftAloneIsNoLongerLate(t *testing.T) {
	s, m := serving(t, 1, Config{})
	m[0].node.load.late = queuedForTicks // as when its last follower was removed for being slow
	s.run(2)
	require.False(t, m[0].node.Late())
}

func TestAFollowerLeavesAFeederThatKeepsUpAndPassesLittleOn(t *testing.T) {
	s, m := busy(t)
	s.thin(m[2], 0.25)
	var most uint64
	for range 2 * mostStandTicks {
		s.carried(m[0], 1)
		most = max(most, m[0].node.last.Index-m[4].node.last.Index)
	}
	require.LessOrEqual(t, most, uint64(slowTicks/2))
	require.GreaterOrEqual(t, min(m[3].node.last.Index, m[4].node.last.Index)+2, m[0].node.last.Index)
}

// returning has a zone's first replica come back far behind, while saves wait for both followers that stayed.
func returning(t *testing.T) (*sim, []*machine) {
	t.Helper()
	s, m := busy(t)
	s.crash(m[3])
	s.crash(m[4])
	s.load(m[0], 1000)
	s.start(m[3])
	s.load(m[0], lagTicks)
	return s, m
}

func TestCatchingUpPausesWhenSavesTurnLateButNotForGood(t *testing.T) {
	s, m := returning(t)
	feeder := m[0].node.peer(m[3].name).route.feeder.name
	s.starve(s.machine(feeder), 0.5)
	s.load(m[0], 2*lagTicks)
	require.True(t, m[0].node.Late())
	before := m[3].node.last.Index
	s.load(m[0], lagTicks)
	require.Equal(t, before, m[3].node.last.Index)
	s.load(m[0], slowTicks)
	require.Greater(t, m[3].node.last.Index, before+slowTicks/4)
	require.Equal(t, feeder, m[0].node.peer(m[3].name).route.sender.name)
}

// Disks that sync every 150 to 225 ms make saves late in half of the ticks or more, and never for long.
func TestCatchingUpEndsThoughSavesAreLateAgainAndAgain(t *testing.T) {
	for _, slowness := range []int{6, 9} {
		s, m := busy(t)
		s.crash(m[3])
		s.load(m[0], 2*slowTicks)
		for _, each := range m[:3] {
			each.slowness = slowness
		}
		s.start(m[3])
		s.load(m[0], leastCatchUpPart*(2*slowTicks+pauseTicks))
		require.False(t, m[0].node.lags(m[0].node.peer(m[3].name)), slowness)
	}
}

func TestCatchingUpDoesNotYieldToSavesThatWaitElsewhere(t *testing.T) {
	for starved := 1; starved <= 2; starved++ {
		s, m := returning(t)
		s.starve(m[starved], 0.8)
		s.load(m[0], 2*pauseTicks)
		route := m[0].node.peer(m[3].name).route
		require.Equal(t, route.feeder.name == m[starved].name, route.order.haste == yielding)
	}
}

func TestUnderAHeavyLoadCatchingUpHasAGreatestPace(t *testing.T) {
	s, m := returning(t)
	feeder := s.machine(m[0].node.peer(m[3].name).route.feeder.name).node
	stream := feeder.peer(m[3].name).stream
	stream.allowance, stream.credit = 4*mostCatchUp, 0
	s.load(m[0], 1)
	require.Equal(t, mostCatchUp, stream.allowance)
}

func TestASenderYieldsToSavesOnlyWhileTheyWaitForItsOwnLink(t *testing.T) {
	for _, queued := range []int{0, 2 * loadBytes} {
		s, m := busy(t)
		m[0].node.cfg.Unfed = func() bool { return true }
		s.crash(m[3])
		s.load(m[0], 300)
		m[0].node.cfg.Queued = func(name string) int { return map[string]int{m[2].name: queued}[name] }
		s.start(m[3])
		s.load(m[0], steadyTicks)
		require.Equal(t, queued == 0, m[3].node.last.Index+lagTicks >= m[0].node.last.Index, queued)
	}
}
