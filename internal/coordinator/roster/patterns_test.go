package roster

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// near gives each machine a path of at most so long.
func (w *world) near(most time.Duration) *world {
	for _, m := range w.machines {
		m.path = w.upTo(most)
	}
	return w
}

// countsASlowClock reports whether a check could now rest on one.
func (w *world) countsASlowClock() bool {
	return !w.inDoubt() && slices.ContainsFunc(w.machines, func(m *machine) bool { return m.slow > 0 && m.pickable() })
}

func TestClocksThatAreSlowByDifferentAmountsAreFound(t *testing.T) {
	for _, shares := range [][]float64{{0.02, 0.04, 0.07, 0.08}, {0.003, 0.005, 0.009, 0.012}} {
		w := newWorld(t, 5, 2*ms)
		w.blameNobody(time.Minute)
		for i, share := range shares {
			w.machines[i].slow = share
		}
		w.blameNobody(35 * time.Second)
		require.Equal(t, 5*time.Minute, w.until(5*time.Minute, w.countsASlowClock), shares)
	}
}

func TestClocksThatAreSlowInSpellsAreFound(t *testing.T) {
	for _, faulty := range []int{1, 2, 4} {
		w := newWorld(t, 5, 10*ms).near(30 * ms)
		w.blameNobody(time.Minute)
		spells := func() bool {
			for _, m := range w.machines[:faulty] {
				m.slow = when(w.time%(15*time.Second) < 2*time.Second, 0.07)
			}
			return w.time > time.Minute+35*time.Second && w.countsASlowClock()
		}
		require.Equal(t, 5*time.Minute, w.until(5*time.Minute, spells), faulty)
		for _, m := range w.machines {
			m.slow = 0
		}
		require.Less(t, w.until(time.Minute, func() bool { return !w.inDoubt() && w.machines[0].pickable() }), time.Minute)
	}
}

func TestAnOutageOfTheGoodClocksClearsNoSlowOne(t *testing.T) {
	for _, share := range []float64{0.003, 0.01} {
		w := newWorld(t, 5, 2*ms)
		w.machines[0].slow, w.machines[1].slow = share, share
		w.blameNobody(time.Minute)
		for _, paused := range []bool{true, false} {
			for _, m := range w.machines[2:] {
				m.paused = paused
			}
			require.Equal(t, 25*time.Second, w.until(25*time.Second, w.countsASlowClock), share)
		}
	}
}

func TestNoRouteProvesALoss(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(t, 7, 0)
		w.random = rand.New(rand.NewPCG(seed, 2))
		for range 200 {
			w.jitter, w.queue, w.stalled = w.upTo(300*ms), w.upTo(300*ms), w.random.IntN(10) == 0
			w.slew = 0.2*w.random.Float64() - 0.1
			w.near(200*ms).until(w.upTo(5*time.Second), func() bool { return false })
		}
		for _, m := range w.machines {
			require.Zero(t, m.bracket.proofs, seed)
			require.Zero(t, m.gains.proofs, seed)
			require.Zero(t, m.view.Load().sightedUntil, seed)
		}
	}
}

func TestOnlyAClockThatOthersContradictIsAccused(t *testing.T) {
	for _, fast := range []float64{0, 0.003, 0.01, 0.08} {
		w := newWorld(t, 7, 10*ms)
		w.fast, w.machines[0].path = fast, 0
		w.machines[0].slow = when(fast == 0, 0.01)
		accuses := func() bool { return len(w.Proven(time.Minute).Verifiers) > 0 }
		w.until(10*time.Minute, accuses)
		require.Equal(t, when(fast == 0, []string{"v0"}), w.Proven(time.Minute).Verifiers, fast)
	}
}

func TestAnotherCoordinatorsProofIsHeeded(t *testing.T) {
	r := newRig(t, 5)
	r.Heed(Losses{Verifiers: []string{"v1"}, Fleet: true})
	require.False(t, r.fleet[1].pickable())
	require.ErrorIs(t, r.ClockDoubt(0), ErrClocks)

	r.run(time.Minute)
	require.NoError(t, r.ClockDoubt(0), "it has seen most clocks keep time, so the other's is fast")
	require.False(t, r.fleet[1].pickable(), "its own clock may be as slow as that one")
	require.Zero(t, r.Proven(time.Hour), "it passes on no hearsay")
	require.True(t, r.KeepsTime("v1"))

	r.Heed(Losses{})
	require.True(t, r.fleet[1].pickable())
}

// standStill has machines' clocks lose so much at once.
func standStill(machines []*machine, loss time.Duration) {
	for _, m := range machines {
		m.own -= loss
		m.due -= loss
	}
}

func TestSpellsThatNoRollCallSeesAreFound(t *testing.T) {
	for _, c := range []struct{ path, loss, every, within time.Duration }{
		{30 * ms, 30 * ms, 9 * time.Second, 45 * time.Second},
		{30 * ms, 60 * ms, 18 * time.Second, 45 * time.Second},
		{30 * ms, 21 * ms, 7 * time.Second, time.Minute},
		{75 * ms, 120 * ms, 36 * time.Second, 80 * time.Second},
	} {
		w := newWorld(t, 5, 2*ms)
		w.calling = true
		for _, m := range w.machines {
			m.path = c.path
		}
		w.blameNobody(time.Minute)
		faulty, began := w.machines[:2], w.time
		counts := func() bool {
			if (w.time-began)%c.every == 0 {
				standStill(faulty, c.loss)
			}
			return w.time-began > c.within && (faulty[0].pickable() || faulty[1].pickable() || w.KeepsTime("v0"))
		}
		require.Equal(t, 10*time.Minute, w.until(10*time.Minute, counts), "%+v", c)
		require.Equal(t, []string{"v0", "v1"}, w.Proven(2*time.Minute).Verifiers)
		require.True(t, w.machines[2].pickable())
		require.Less(t, w.until(3*time.Minute, faulty[0].pickable), 3*time.Minute, "a fixed clock serves again")
	}
}

func TestACoordinatorThatMostVerifiersGainOnStepsAside(t *testing.T) {
	for _, calling := range []bool{false, true} {
		w := newWorld(t, 5, 2*ms).near(30 * ms)
		w.calling = calling
		w.fast, w.machines[0].slow, w.machines[1].slow = -0.07, 0.07, 0.07
		require.Less(t, w.until(30*time.Second, w.inDoubt), 30*time.Second)
		require.Equal(t, 5*time.Minute, w.until(5*time.Minute, w.countsASlowClock))
		require.Zero(t, w.Proven(time.Hour), "it stops no other coordinator")
	}
}

func TestAMinorityOfFastClocksStopsNoCoordinator(t *testing.T) {
	w := newWorld(t, 5, 2*ms)
	w.machines[0].slow, w.machines[1].slow = -0.07, -0.07
	require.Equal(t, 5*time.Minute, w.until(5*time.Minute, w.inDoubt))
}
