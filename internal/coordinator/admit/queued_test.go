package admit

import (
	"cmp"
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

func newAlone() *alone {
	return &alone{queued: queued{bank: credit.NewBank(credit.Ledger), out: new(outstanding)}}
}

// withOpen adds the work that is open behind such a wait.
func withOpen(r meter.Reading) meter.Reading {
	r.Open = int(float64(r.Arrived) * r.Wait.Seconds() / r.Span.Seconds())
	return r
}

// play repeats one step's reading for a time, and returns the last grant.
func (a *alone) play(span time.Duration, demand float64, r meter.Reading) (g credit.Grant, stalled bool) {
	r.Span = a.bank.Step
	a.read = func() meter.Reading { return withOpen(r) }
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

func limiterAlone(cause Cause, kind credit.Kind, read func() meter.Reading) *limiter {
	return newLimiter(cause, &queued{read: read, bank: credit.NewBank(kind), out: new(outstanding)}, renewEvery)
}

// quietLedger returns a limiter that has carried 50 asks a second, and a function that gives it its next reading.
// On a thin link, answers come far apart, and so do readings.
func quietLedger() (*limiter, func(admitted int, r meter.Reading)) {
	var now time.Duration
	var reading meter.Reading
	l := limiterAlone(LedgerBusy, credit.Ledger, func() meter.Reading { return withOpen(reading) })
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
	assert.InDelta(t, credit.LeastBudget, l.Budget, credit.LeastBudget/2)
	read(50, meter.Reading{Span: time.Second, Arrived: 50, Served: 50, Wait: 2 * ms})
	assert.Zero(t, l.Budget, "it has refused nothing")
}

func TestARushIsRefusedAtItsFirstLongWait(t *testing.T) {
	for admitted, limited := range map[int]bool{1500: true, 25: false} {
		l, read := quietLedger()
		read(admitted, meter.Reading{Span: 500 * ms, Arrived: admitted, Served: min(admitted, 120), Wait: 560 * ms})
		assert.Equal(t, limited, l.Budget > 0, admitted)
	}
}

func TestABurstThatPassesByItselfLeavesNoBudget(t *testing.T) {
	var wait time.Duration
	l := limiterAlone(CoordinatorBusy, credit.Cores, func() meter.Reading {
		return withOpen(meter.Reading{Span: 25 * ms, Arrived: 1000, Served: 500, Wait: wait})
	})
	limited := false
	for i, next := range []time.Duration{0, 25 * ms, 40 * ms, 45 * ms, 60 * ms, 60 * ms, 50 * ms, 0} {
		wait, l.taken, l.account("northline").asked = next, 300, 300
		l.update(time.Duration(i+1)*l.every, 200*ms)
		limited = limited || l.Budget > 0
	}
	assert.True(t, limited)
	assert.Zero(t, l.Budget)
}

func TestALightLoadSitsOutTheUpkeepOfSlowDisks(t *testing.T) {
	for name, c := range map[string]struct {
		usual, silent time.Duration
		piledUp       int
		stalled       bool
	}{
		"slow disks":       {300 * ms, 1200 * ms, 40, false},
		"that have hung":   {300 * ms, 1600 * ms, 50, true},
		"and a heavy load": {300 * ms, 1200 * ms, 1000, true},
		"quick disks":      {5 * ms, 800 * ms, 30, true},
	} {
		a := newAlone()
		a.play(time.Second, 40, meter.Reading{Arrived: 2, Served: 2, Wait: c.usual})
		_, stalled := a.play(a.bank.Step, 40, meter.Reading{Arrived: c.piledUp, Silent: c.silent})
		assert.Equal(t, c.stalled, stalled, name)
	}
}

// granting is a leader that always grants the same.
type granting credit.Grant

func (granting) Claim(credit.Claim) {}

func (g granting) Grant() (credit.Grant, bool) { return credit.Grant(g), true }

func TestASlowCoordinatorDoesNotBlameTheLedger(t *testing.T) {
	quick := meter.Reading{Span: 50 * ms, Arrived: 50, Served: 50, Wait: 5 * ms}
	slow := meter.Reading{Span: 50 * ms, Arrived: 50, Served: 20, Wait: 2 * time.Second, Backlog: 2 * time.Second}
	lagging := meter.Reading{Span: 50 * ms, Arrived: 50, Served: 60, Wait: 80 * ms}
	for name, c := range map[string]struct {
		leader       granting
		cores, saves meter.Reading
		cause        Cause
	}{
		"all saves wait":         {granting{Budget: 10, Wait: slow.Wait}, quick, slow, LedgerBusy},
		"only its own wait":      {granting{Wait: quick.Wait}, quick, slow, Backlog},
		"its cores lag a little": {granting{Budget: 10, Wait: slow.Wait}, lagging, slow, LedgerBusy},
		"its cores are full":     {granting{Budget: 10, Wait: slow.Wait}, slow, slow, CoordinatorBusy},
	} {
		assert.Equal(t, c.cause, causeWith(c.leader, c.cores, c.saves), name)
	}
}

// stale is a leader that has not been heard for a while.
type stale struct{ granting }

func (s stale) Grant() (credit.Grant, bool) { return credit.Grant(s.granting), false }

// Clients take the ledger's name for final, and a coordinator that has been away knows only its own backlog.
func TestOnlyTheLeaderSaysThatTheLedgerIsFull(t *testing.T) {
	slow := meter.Reading{Span: 50 * ms, Arrived: 50, Served: 20, Wait: 2 * time.Second, Backlog: 2 * time.Second}
	for last, cause := range map[granting]Cause{{Wait: 5 * ms}: Backlog, {Wait: time.Second, Budget: 10}: LedgerBusy, {}: LedgerBusy} {
		assert.Equal(t, cause, causeWith(stale{last}, meter.Reading{Span: 50 * ms}, slow), last)
	}
}

// causeWith returns that of the last refusal in a second of such readings.
func causeWith(leader Leader, cores, saves meter.Reading) Cause {
	var now time.Duration
	controller := New(Config{
		Now: func() time.Duration { return now }, Leader: leader,
		Cores: func() meter.Reading { return withOpen(cores) }, Ledger: func() meter.Reading { return withOpen(saves) },
	})
	var last Refusal
	for ; now < time.Second; now += ms {
		last = cmp.Or(controller.Admit("northline", now.String(), 200), last)
	}
	return last.Cause
}

func TestRepeatsAreNoPartOfTheQueue(t *testing.T) {
	a := newAlone()
	a.play(2*time.Second, 1500, meter.Reading{Arrived: 100, Served: 75, Dropped: 25, Wait: 300 * ms})
	assert.InEpsilon(t, 1500, a.claim.Arrived, 0.01)
	assert.InEpsilon(t, 450, a.claim.Open, 0.01)
	a.play(2*time.Second, 1500, meter.Reading{Arrived: 100, Served: 75, Dropped: 25, Wait: 300 * ms, Backlog: 2 * time.Second})
	assert.InEpsilon(t, 600, a.claim.Open, 0.01, "saves that are given up come back")
}

func TestACoordinatorWhoseChecksAreInTimeHeedsTheLeader(t *testing.T) {
	for wait, limited := range map[time.Duration]bool{700 * ms: false, time.Second: true} {
		a := newAlone()
		a.leader = granting{Wait: 30 * ms}
		a.play(time.Second, 1000, meter.Reading{Arrived: 50, Served: 50, Wait: 20 * ms})
		g, _ := a.play(3*time.Second, 1000, meter.Reading{Arrived: 50, Served: 50, Wait: wait})
		assert.Equal(t, limited, g.Budget > 0, wait)
	}
}

// The first answers after a stall show its whole length, and the next are quick. Only then do the callers ask again.
func TestTheLeaderHearsOfALongStallUntilItsCallersAreBack(t *testing.T) {
	leader := new(granting)
	q := queued{leader: leader}
	told := func(now, wait time.Duration) time.Duration {
		q.claim.Wait = wait
		return q.claimForLeader(now).Wait
	}
	assert.Equal(t, 600*ms, told(time.Second, 600*ms))
	assert.Equal(t, 13*ms, told(1050*ms, 13*ms), "a failover is no stall")
	assert.Equal(t, 5*time.Second, told(9*time.Second, 5*time.Second))
	assert.Equal(t, 5*time.Second, told(9300*ms, 13*ms))
	assert.Equal(t, 13*ms, told(9500*ms, 13*ms))
	told(20*time.Second, 5*time.Second)
	leader.Budget = 100
	assert.Equal(t, 13*ms, told(20100*ms, 13*ms), "the leader has set its limit")
}
