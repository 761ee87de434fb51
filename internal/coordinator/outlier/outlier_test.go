package outlier_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/coordinator/outlier"
	"regioncheck/internal/geo"
)

// A fleet has five verifiers near Denver, 20 ms from the coordinator.
type fleet struct {
	all    []outlier.Verifier
	now    time.Time
	lapses map[int]outlier.Lapse
}

func newFleet() *fleet {
	f := &fleet{now: time.Unix(1e9, 0), lapses: map[int]outlier.Lapse{}}
	for i := range 5 {
		at := geo.Point{Lat: 39 + float64(i)/10, Lon: -105}.Vec()
		f.all = append(f.all, outlier.Verifier{Score: new(outlier.Score), At: at, Up: true, Lag: 20 * time.Millisecond})
	}
	f.pass(time.Second)
	return f
}

func (f *fleet) pass(span time.Duration) {
	for range span / outlier.LookEvery {
		f.now = f.now.Add(outlier.LookEvery)
		outlier.Look(f.now, f.all, 205, func(i int, lapse outlier.Lapse) { f.lapses[i] = lapse })
	}
}

// avoidedFor returns how long the first verifier is a suspect from the next look on.
func (f *fleet) avoidedFor() (span time.Duration) {
	for f.pass(outlier.LookEvery); f.all[0].Score.Suspect(); f.pass(outlier.LookEvery) {
		span += outlier.LookEvery
	}
	return span
}

func TestEachRelapseDoublesThePenaltyUntilTheVerifierHasLongBeenSound(t *testing.T) {
	f := newFleet()
	for _, seconds := range []int{6, 12, 24, 48, 96, 96} {
		f.all[0].Status.StalledUntil++
		assert.Equal(t, time.Duration(seconds)*time.Second, f.avoidedFor())
		f.pass(5 * time.Second)
	}
	f.pass(200 * time.Second)
	f.all[0].Status.StalledUntil++
	assert.Equal(t, 6*time.Second, f.avoidedFor())
	assert.Equal(t, map[int]outlier.Lapse{0: ""}, f.lapses)
}

func TestAVerifierIsAvoidedFromItsReturnUnlessItSaidThatItWouldStop(t *testing.T) {
	for stopping, want := range map[bool]time.Duration{false: 6 * time.Second, true: 0} {
		f := newFleet()
		f.all[0].Status.Stopping = stopping
		f.pass(time.Second)
		f.all[0].Up = false
		f.pass(time.Minute)
		f.all[0].Up, f.all[0].Status.Stopping, f.all[0].Status.Run = true, false, 2
		assert.Equal(t, want, f.avoidedFor())
	}
}

func TestASlowLinkIsALapseButDistanceIsNot(t *testing.T) {
	f := newFleet()
	f.all[0].Lag = 80 * time.Millisecond
	f.all[1].Lag, f.all[1].At = 250*time.Millisecond, geo.Point{Lat: -34, Lon: 151}.Vec()
	f.all[2].Lag = 0
	f.pass(time.Minute)
	assert.Equal(t, map[int]outlier.Lapse{0: outlier.Lagging}, f.lapses)
	f.all[0].Lag = 25 * time.Millisecond
	assert.Less(t, f.avoidedFor(), 6*time.Second, "a fault that lasts is one lapse")
}

func TestALagIsFoundAtOnceIfItGrowsAndSoonIfTheOthersShrink(t *testing.T) {
	f := newFleet()
	f.pass(outlier.LookEvery)
	f.all[0].Lag = 80 * time.Millisecond
	f.pass(outlier.LookEvery)
	assert.True(t, f.all[0].Score.Suspect())

	f = newFleet()
	for i := range f.all {
		f.all[i].Lag = 80 * time.Millisecond
	}
	f.pass(time.Minute)
	for i := range f.all[1:] {
		f.all[i+1].Lag = 20 * time.Millisecond
	}
	f.pass(time.Second)
	assert.Equal(t, map[int]outlier.Lapse{0: outlier.Lagging}, f.lapses)
}

func TestManyLateReportsAreALapse(t *testing.T) {
	f := newFleet()
	for i, counted := range []int{4, 40} {
		f.all[i].Score.WasLate()
		f.all[i].Score.WasLate()
		for range counted {
			f.all[i].Score.Counted()
		}
	}
	f.pass(time.Second)
	assert.Equal(t, map[int]outlier.Lapse{0: outlier.Late}, f.lapses)
}

func TestIfMostHaveLapsedOnlyTheWorstAreAvoided(t *testing.T) {
	f := newFleet()
	for i := range 3 {
		f.all[i].Status.StalledUntil++
	}
	f.pass(time.Second)
	assert.Empty(t, f.lapses)
	f.all[0].Status.StalledUntil++
	f.pass(time.Second)
	assert.Equal(t, map[int]outlier.Lapse{0: outlier.Stalled}, f.lapses)
}

func TestASilentVerifierIsNamedWhileItsReportsCountAndOtherwiseNowAndThen(t *testing.T) {
	for counts, want := range map[bool]int{true: 300, false: 11} {
		f, named := newFleet(), 0
		for range 300 {
			if score := f.all[0].Score; score.MayReachProvers() {
				score.Trial()
				named++
				if counts {
					score.Counted()
				}
			}
			f.pass(outlier.LookEvery)
		}
		assert.Equal(t, want, named)
	}
}
