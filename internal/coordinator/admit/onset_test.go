package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/meter"
)

// quietLedger returns a limiter that has carried 50 asks a second, and a function that gives it its next reading.
// On a thin link, answers come far apart, and so do readings.
func quietLedger() (*limiter, func(admitted int, r meter.Reading)) {
	var now time.Duration
	var reading meter.Reading
	l := newLimiter(ledgerKind, func() meter.Reading { return reading })
	read := func(admitted int, r meter.Reading) {
		now, reading, l.taken = now+r.Span, r, admitted
		l.account("northline").asked += admitted
		l.update(now, 800*ms)
	}
	for range 50 {
		read(5, meter.Reading{Span: 100 * ms, Arrived: 5, Served: 5, Wait: 2 * ms})
	}
	return l, read
}

func TestTheEndOfAStallLetsNoRushIn(t *testing.T) {
	l, read := quietLedger()
	read(0, meter.Reading{Span: 5 * time.Second, Silent: 5 * time.Second})
	read(0, meter.Reading{Span: 100 * ms, Arrived: 45, Served: 45, Wait: 4700 * ms})
	read(0, meter.Reading{Span: 450 * ms, Arrived: 20, Served: 20, Wait: 200 * ms})
	assert.InDelta(t, leastBudget, l.budget, leastBudget/2)
	read(50, meter.Reading{Span: liftAfter, Arrived: 50, Served: 50, Wait: 2 * ms})
	assert.Zero(t, l.budget, "it has refused nothing")
}

func TestARushIsRefusedAtItsFirstLongWait(t *testing.T) {
	for admitted, limited := range map[int]bool{1500: true, 25: false} {
		l, read := quietLedger()
		read(admitted, meter.Reading{Span: 500 * ms, Arrived: admitted, Served: min(admitted, 120), Wait: 560 * ms})
		assert.Equal(t, limited, l.budget > 0, admitted)
	}
}

func TestABurstThatPassesByItselfLeavesNoBudget(t *testing.T) {
	var wait time.Duration
	l := newLimiter(coresKind, func() meter.Reading { return meter.Reading{Span: 25 * ms, Arrived: 1000, Served: 500, Wait: wait} })
	limited := false
	for i, next := range []time.Duration{0, 25 * ms, 40 * ms, 45 * ms, 60 * ms, 60 * ms, 50 * ms, 0} {
		wait, l.taken, l.account("northline").asked = next, 300, 300
		l.update(time.Duration(i+1)*l.step, 200*ms)
		limited = limited || l.budget > 0
	}
	assert.True(t, limited)
	assert.Zero(t, l.budget)
}

// Saves are given up after a time, so the wait of a long backlog does not fall however much is refused.
func TestABacklogIsLimitedAtOnceAndNeverTakenForDelay(t *testing.T) {
	l, read := quietLedger()
	for range 300 {
		read(5, meter.Reading{Span: 100 * ms, Arrived: 30, Served: 30, Wait: 5 * time.Second, Backlog: 4 * time.Second})
		require.Positive(t, l.budget)
		require.LessOrEqual(t, l.budget, float64(leastBudget))
	}
	assert.Equal(t, 2*ms, l.floor)
}

func TestTheBudgetAfterAStallStartsFromWhatWasSaved(t *testing.T) {
	l, read := quietLedger()
	read(0, meter.Reading{Span: 5 * time.Second, Silent: 5 * time.Second})
	for wait := 4 * time.Second; wait > 0; wait -= 100 * ms {
		read(5, meter.Reading{Span: 100 * ms, Arrived: 30, Served: 50, Wait: wait})
		l.refusedAt = l.readAt
	}
	read(5, meter.Reading{Span: 100 * ms, Arrived: 5, Served: 5, Wait: 2 * ms})
	assert.Greater(t, l.budget, 400.0)
}

func TestLoadThatMovesHereFitsInTheSpareCapacity(t *testing.T) {
	for spare, limited := range map[float64]bool{0: true, 3000: false} {
		l, read := quietLedger()
		read(1500, meter.Reading{Span: 500 * ms, Arrived: 1500, Served: 120, Wait: 560 * ms, Spare: spare})
		assert.Equal(t, limited, l.budget > 0, spare)
	}
}

func TestTheTroughBetweenTwoWavesOfABacklogIsNoFloor(t *testing.T) {
	l, read := quietLedger()
	read(5, meter.Reading{Span: 100 * ms, Arrived: 30, Served: 30, Wait: 5 * time.Second, Backlog: 4 * time.Second})
	read(5, meter.Reading{Span: 100 * ms, Arrived: 30, Served: 30, Wait: 400 * ms})
	for range 60 {
		read(5, meter.Reading{Span: 100 * ms, Arrived: 30, Served: 30, Wait: 3 * time.Second, Backlog: 2 * time.Second})
	}
	read(5, meter.Reading{Span: 100 * ms, Arrived: 30, Served: 30, Wait: 1700 * ms})
	assert.Positive(t, l.budget)
	assert.Equal(t, 2*ms, l.floor)
}
