package link

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo"
	"regioncheck/lab/world"
)

type delivery struct {
	tag      int
	due, now Time
}

type collector chan delivery

func (c collector) deliver(tag int, _ []byte, due Time) { c <- delivery{tag, due, Now()} }

func TestLineDeliversInOrderAndNeverEarly(t *testing.T) {
	l, err := startLine()
	require.NoError(t, err)
	defer l.close()
	const parcels = 2000
	for _, hold := range []func(Time, receiver, int, []byte){l.hold, l.holdRelaxed} {
		got, rng := make(collector, parcels), rand.New(rand.NewPCG(1, 1))
		l.do(func() {
			start := Now()
			for tag := range parcels {
				hold(start+time.Duration(rng.IntN(300))*100*time.Microsecond, got, tag, nil)
			}
		})
		var last delivery
		for range parcels {
			d := <-got
			require.GreaterOrEqual(t, d.now, d.due)
			require.True(t, d.due > last.due || d.due == last.due && d.tag > last.tag, "%v came after %v", d, last)
			last = d
		}
	}
}

func TestClosedLineTakesNoWork(t *testing.T) {
	l, err := startLine()
	require.NoError(t, err)
	l.close()
	assert.ErrorIs(t, l.call(func() error { return nil }), errClosed)
}

func TestArrivalIsNeverEarlyWhenTheWallClockSteps(t *testing.T) {
	const arrived, now, offset = 900 * time.Second, 1000 * time.Second, -time.Hour
	for _, step := range []time.Duration{-time.Minute, time.Minute} {
		clock := stampClock{now: now, previous: offset, offset: offset - step}
		for _, stamp := range []time.Duration{arrived - offset, arrived - offset + step, 0} {
			assert.GreaterOrEqual(t, clock.arrival(stamp), arrived)
			assert.LessOrEqual(t, clock.arrival(stamp), now)
		}
	}
}

func TestPathFollowsTheMap(t *testing.T) {
	delays := world.Map{Stretch: [2]float64{1.5, 2.5}, AccessMs: [2]float64{1, 3}, JitterMs: 0.5, Loss: 0.1}
	here := &Verifier{Metro: "here"}
	far := &Verifier{Metro: "far", Position: geo.Destination(geo.Point{}, 90, 1000)} // 10 ms on straight fibre
	other := &Verifier{Metro: "other", Position: far.Position}
	rng := rand.New(rand.NewPCG(1, 1))
	const provers = 10000
	var access, stretch []float64
	var jitter time.Duration
	lost := 0
	for seed := range uint64(provers) {
		p := Path{Map: delays, Seed: seed}
		access = append(access, Millis(p.RoundTrip(here)))
		stretch = append(stretch, Millis(p.RoundTrip(far)-p.RoundTrip(here))/10)
		jitter += p.Jitter(rng)
		if p.loses(rng) {
			lost++
		}
		slow := Path{Map: delays, Seed: seed, Slow: 10}
		require.InDelta(t, 10*p.RoundTrip(far), slow.RoundTrip(far), 20)
		require.NotEqual(t, p.RoundTrip(far), p.RoundTrip(other), "each metro has its own stretch")
	}
	slices.Sort(access)
	slices.Sort(stretch)
	assert.InDeltaSlice(t, []float64{1, 2, 3}, []float64{access[0], access[provers/2], access[provers-1]}, 0.03)
	assert.InDeltaSlice(t, []float64{1.5, 2, 2.5}, []float64{stretch[0], stretch[provers/2], stretch[provers-1]}, 0.03)
	assert.InDelta(t, 0.5, Millis(jitter)/provers, 0.02)
	assert.InDelta(t, 0.1, float64(lost)/provers, 0.01)
}
