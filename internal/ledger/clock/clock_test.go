package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	today = 1_800_000_000 * time.Second
	day   = 24 * time.Hour
)

// A site is some replicas whose wall clocks are each off by a step. The first leads.
type site struct {
	now     time.Duration
	epoch   uint64
	names   []string
	steps   []time.Duration
	clocks  []*Clock
	changes []Change
}

func newSite(t *testing.T, steps ...time.Duration) *site {
	t.Helper()
	s := &site{names: []string{"a", "b", "c", "d", "e"}[:len(steps)], steps: steps, clocks: make([]*Clock, len(steps))}
	for i := range steps {
		s.restart(i)
	}
	s.run(t, len(steps), time.Second)
	require.EqualValues(t, 1, s.epoch)
	return s
}

func (s *site) restart(i int) {
	s.clocks[i] = New(s.names[i], func() (time.Duration, time.Duration) { return today + s.now + s.steps[i], s.now })
	s.clocks[i].SetVoters(s.names)
	s.clocks[i].Follow(s.epoch, today.Milliseconds())
}

// run lets the first so many replicas exchange readings, and checks that no time goes back within an epoch.
func (s *site) run(t *testing.T, alive int, lasting time.Duration) {
	t.Helper()
	leader := s.clocks[0]
	for end := s.now + lasting; s.now < end; {
		before := leader.Read()
		s.now += 100 * time.Millisecond
		for from := range alive {
			for to := range alive {
				s.clocks[to].Hear(s.names[from], s.clocks[from].Read())
			}
		}
		if after := leader.Read(); after.Epoch != 0 {
			require.Greater(t, after.Ledger, before.Ledger)
		} else if change, known := leader.First(); known {
			s.epoch++
			s.changes = append(s.changes, change)
			for _, c := range s.clocks {
				c.Follow(s.epoch, change.First.Milliseconds())
			}
			leader.Start(s.epoch)
		}
	}
}

func (s *site) errorOf(i int) time.Duration { return s.clocks[i].Read().Ledger - today - s.now }

func TestAMinorityOfClocksMovesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, replicas := range []int{3, 5} {
		s := newSite(t, make([]time.Duration, replicas)...)
		for range 50 {
			clear(s.steps)
			s.run(t, replicas, time.Second)
			for range replicas / 2 {
				s.steps[random.IntN(replicas)] = time.Duration(random.IntN(21)-10) * time.Hour
			}
			// The wrong clocks may be most of those that are left.
			alive := replicas - random.IntN(replicas/2+1)
			s.run(t, alive, 3*time.Second)
			for i := range alive {
				require.Zero(t, s.errorOf(i))
			}
		}
		require.EqualValues(t, 1, s.epoch)
	}
}

func TestStartWithAWrongClock(t *testing.T) {
	for _, step := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
		require.Zero(t, newSite(t, step, 0, 0).errorOf(0))
	}
}

func TestASmallStepIsFollowedWithinTheEpoch(t *testing.T) {
	s := newSite(t, 0, 0, 0)
	s.steps[1], s.steps[2] = time.Second, time.Second
	s.run(t, 3, time.Second)
	require.Equal(t, time.Second, s.errorOf(0))
	clear(s.steps)
	s.run(t, 3, time.Second*slowBy)
	require.InDelta(t, 0, s.errorOf(0), float64(2*tolerance))
	require.EqualValues(t, 1, s.epoch)
}

func TestALargeStepStartsAnEpochEachWay(t *testing.T) {
	s := newSite(t, 0, 0, 0)
	s.steps[1], s.steps[2] = day, day
	s.run(t, 3, 5*time.Second)
	require.Equal(t, day, s.errorOf(0))
	clear(s.steps)
	s.run(t, 3, 2*aheadFor)
	require.EqualValues(t, 3, s.epoch)
	for i := range s.clocks {
		require.Zero(t, s.errorOf(i))
	}
}

func TestLateReadingsEndNoEpoch(t *testing.T) {
	s := newSite(t, 0, 0, 0)
	for _, peer := range s.names[1:] {
		s.clocks[0].Hear(peer, Reading{Wall: today - time.Minute})
	}
	s.run(t, 3, 2*aheadFor)
	require.EqualValues(t, 1, s.epoch)
}

func TestADeadReplicasLateReadingAndOneWrongClockEndNoEpoch(t *testing.T) {
	s := newSite(t, 0, 0, 0)
	s.steps[1] = -time.Hour
	last := s.clocks[2].Read()
	s.now += 9 * time.Second
	s.clocks[0].Hear(s.names[2], last)
	s.run(t, 2, 2*freshFor)
	require.EqualValues(t, 1, s.epoch)
	require.Less(t, s.errorOf(0).Abs(), 2*tolerance)
}

func TestAnEpochLastsWhileOneReplicaKeepsRunning(t *testing.T) {
	s := newSite(t, 0, 0, 0)
	s.restart(0)
	s.restart(1)
	s.run(t, 3, time.Second)
	require.EqualValues(t, 1, s.epoch)
	for i := range s.clocks {
		s.restart(i)
	}
	s.run(t, 3, time.Second)
	require.EqualValues(t, 2, s.epoch)
}

func TestAnotherEpochsTimeIsIgnored(t *testing.T) {
	s := newSite(t, 0, 0, 0)
	s.clocks[0].Hear("b", Reading{Wall: today + s.now, Ledger: today + day, Epoch: 7})
	require.Zero(t, s.errorOf(0))
}

func TestAReadingThatCameBeforeItsEpochCounts(t *testing.T) {
	s := newSite(t, 0, 0, 0)
	s.clocks[1].Hear("a", Reading{Wall: today + s.now, Ledger: today + s.now, Epoch: 7})
	s.clocks[1].Follow(7, today.Milliseconds())
	require.EqualValues(t, 7, s.clocks[1].Read().Epoch)
}

func TestALeapIsMeasuredUnlessEveryReplicaRestarted(t *testing.T) {
	s := newSite(t, 0, 0, 0)
	was := time.Duration(0)
	for _, step := range []time.Duration{day, -day, 0} {
		s.steps = []time.Duration{step, step, step}
		s.run(t, 3, 5*time.Second)
		change := s.changes[len(s.changes)-1]
		require.True(t, change.Measured)
		require.InDelta(t, step-was, change.First-change.Last, float64(100*time.Millisecond))
		was = step
	}
	for i := range 3 {
		s.restart(i)
	}
	s.run(t, 3, time.Second)
	require.False(t, s.changes[len(s.changes)-1].Measured)
}

func TestClocksThatLeapWhileAnEpochIsProposedDoNotMoveItsTime(t *testing.T) {
	s := newSite(t, 0)
	leader := s.clocks[0]
	change, _ := leader.First()
	s.now += 3 * time.Second
	s.steps[0] = day
	leader.Follow(2, change.First.Milliseconds())
	leader.Start(2)
	require.Equal(t, change.First+3*time.Second, leader.Read().Ledger)
	require.Zero(t, leader.Read().Epoch)
}
