package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/base/credit"
	"regioncheck/internal/base/meter"
)

// alone is a coordinator's view of a ledger whose leader grants it nothing.
type alone struct {
	queued
	now time.Duration
}

func newAlone() *alone { return &alone{queued: queued{bank: credit.NewBank(credit.Ledger)}} }

// play repeats one step's reading for a time, and returns the last grant.
func (a *alone) play(span time.Duration, demand float64, r meter.Reading) (g credit.Grant, stalled bool) {
	r.Span = a.bank.Step
	a.read = func() meter.Reading { return r }
	for range span / r.Span {
		a.now += r.Span
		g, stalled = a.grant(a.now, use{span: r.Span, demand: demand, taken: r.Arrived})
	}
	return g, stalled
}

func TestACoordinatorThatWasCutOffTakesItsLoadBackAtOnce(t *testing.T) {
	a := newAlone()
	a.play(3*time.Second, 2000, meter.Reading{Arrived: 100, Served: 100, Wait: 20 * ms})
	_, stalled := a.play(5*time.Second, 2000, meter.Reading{Silent: time.Second})
	assert.True(t, stalled)
	g, stalled := a.play(a.bank.Step, 2000, meter.Reading{Arrived: 2, Served: 2, Wait: 50 * ms})
	assert.False(t, stalled)
	assert.Zero(t, g.Budget)
}

func TestTheBudgetAfterAStallStartsFromWhatWasSaved(t *testing.T) {
	a := newAlone()
	a.play(5*time.Second, 60, meter.Reading{Arrived: 3, Served: 3, Wait: 2 * ms})
	a.play(5*time.Second, 1000, meter.Reading{Silent: 5 * time.Second})
	for wait := 4 * time.Second; wait > 0; wait -= 100 * ms {
		a.play(100*ms, 1000, meter.Reading{Arrived: 15, Served: 25, Wait: wait})
	}
	g, _ := a.play(100*ms, 1000, meter.Reading{Arrived: 3, Served: 3, Wait: 2 * ms})
	assert.Greater(t, g.Budget, 400.0)
}

func TestARushIsRefusedAtItsFirstLongWait(t *testing.T) {
	for arrived, limited := range map[int]bool{150: true, 3: false} {
		a := newAlone()
		a.play(5*time.Second, 60, meter.Reading{Arrived: 3, Served: 3, Wait: 2 * ms})
		demand := float64(arrived) / a.bank.Step.Seconds()
		g, _ := a.play(a.bank.Step, demand, meter.Reading{Arrived: arrived, Served: min(arrived, 12), Wait: 800 * ms})
		assert.Equal(t, limited, g.Budget > 0, arrived)
	}
}
