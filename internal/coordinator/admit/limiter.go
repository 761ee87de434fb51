package admit

import (
	"math"
	"time"

	"regioncheck/internal/base/meter"
)

// Times that are counted in delays are in units of how long a change in what is admitted takes to show in the wait.
const (
	// LongestPause is how long a resource may serve nothing before asks are refused. A change of leader takes less.
	LongestPause = 750 * time.Millisecond
	// mostShare of the capacity is handed out as the last of a queue drains, and less while it is long.
	mostShare = 0.95
	// drainDelays is the time over which a queue is worked off. Draining faster would overshoot, and leave the resource idle.
	drainDelays = 3
	// A rush is so many times the asks of the last second.
	rush = 1.25
	// leastBudget is in asks a second. A tenth of it is added after each drain, which evens out the budgets of several coordinators.
	leastBudget = 150
	// A budget is lifted once it has refused nothing for calm. That is also the time over which asks are compared with arrivals.
	calm = time.Second
)

// A kind is how one kind of resource is read.
type kind struct {
	cause Cause
	step  time.Duration // between readings
	// It is overloaded once its wait has grown by growth, or has been over its floor by standing for patience readings.
	growth, standing time.Duration
	patience         int
	// Once its queue has drained, its budget rises, slowly at first and then ever faster. It doubles in so many delays.
	doubling time.Duration
}

const ms = time.Millisecond

var (
	coresKind    = kind{CoordinatorBusy, 25 * ms, 150 * ms, 50 * ms, 40, 12}
	ledgerKind   = kind{LedgerBusy, 50 * ms, 300 * ms, 400 * ms, 30, 16}
	verifierKind = kind{VerifiersBusy, 100 * ms, 20 * ms, 1 * ms, 1, 40}
)

// A limiter limits the asks that one coordinator puts on one resource.
type limiter struct {
	kind
	gauge
	shares
	read func() meter.Reading

	readAt, takenSince time.Duration
	stalled            bool
	// The rest are rates. Due is of the admitted asks whose work should be arriving now. Its mean over that of the arrivals
	// is how many of this coordinator's asks a piece of work stands for, whoever else sends work and whatever is never submitted.
	due, meanDue, meanArrived float64
	served                    float64

	allowance
	before               allowance // the last refusals began, in case they prove needless
	drainedAt, refusedAt time.Duration
}

// An allowance is in this coordinator's asks a second.
type allowance struct {
	capacity float64
	budget   float64 // or 0 for no limit
}

// held reports whether the resource is holding work up.
func (l *limiter) held() bool { return l.stalled || l.wait-l.floor > l.growth }

// refuses says why there is no room for a tenant's next ask, or returns nothing.
func (l *limiter) refuses(now time.Duration, a *account, overdraw bool) Cause {
	switch {
	case l.stalled:
		return Stalled
	case l.hasRoom(now, a, overdraw):
		return ""
	}
	l.refusedAt = now
	return l.cause
}

// update takes a reading if one is due. Asks drive it, so an unused limiter costs nothing.
// Lag is how long an admitted ask takes to become work for the resource.
func (l *limiter) update(now, lag time.Duration) {
	if now-l.readAt < l.step {
		return
	}
	r := l.read()
	l.tally(now - l.readAt)
	if l.readAt, l.stalled = now, r.Silent > LongestPause; l.stalled {
		l.draining, l.high, l.movedAt = true, 0, now // Asks have waited for its end, and would all come on top of its backlog.
	}
	if r.Served == 0 || r.Span <= 0 {
		return
	}
	smooth := func(mean *float64, value float64, over time.Duration) {
		*mean += (value - *mean) * r.Span.Seconds() / (r.Span + over).Seconds()
	}
	smooth(&l.due, float64(l.taken)/(now-l.takenSince).Seconds(), lag)
	l.taken, l.takenSince = 0, now
	smooth(&l.meanDue, l.due, calm+2*lag)
	smooth(&l.meanArrived, float64(r.Arrived)/r.Span.Seconds(), calm+2*lag)
	smooth(&l.served, float64(r.Served)/r.Span.Seconds(), 4*l.step)

	l.steer(now, r, lag+l.floor+2*l.step)
	l.divide(now, l.budget)
}

// steer sets the budget.
func (l *limiter) steer(now time.Duration, r meter.Reading, delay time.Duration) {
	asksEach := l.meanDue / l.meanArrived
	if !l.draining {
		l.before = l.allowance
	}
	found := l.gauge.read(l.kind, now, r.Wait, delay, l.budget > 0 || l.due > leastBudget+rush*l.meanDue && l.queue() < l.standing)
	switch {
	case r.Busy > 0 && r.Busy < mostShare:
		l.capacity = (l.capacity + float64(r.Served)/r.Span.Seconds()*asksEach/r.Busy) / 2
	case found == queued:
		l.capacity = l.served * asksEach
	}
	if found == onlyDelay {
		l.allowance = l.before
	}
	switch {
	case found == queued:
		l.drainedAt, l.refusedAt = now, now
		l.budget = max(l.capacity*mostShare/(1+float64(l.queue())/float64(drainDelays*delay)), leastBudget)
	case l.budget > 0 && now-l.refusedAt < calm:
		since := float64(now-l.drainedAt) / float64(l.doubling*delay)
		l.budget = max(l.capacity*mostShare+leastBudget/10, leastBudget) * math.Exp2(since*since)
	default:
		l.budget = 0
	}
}
