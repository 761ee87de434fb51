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
	// fullAt is the share of a verifier that can be used before its provers wait.
	fullAt = 0.96
	// drainDelays is the time over which a queue is worked off. Draining faster would overshoot, and leave the resource idle.
	drainDelays = 3
	// A rush is so many times what a resource has lately carried.
	rush = 1.25
	// leastBudget is in asks a second. A tenth of it is added after each drain, which evens out the budgets of several coordinators.
	leastBudget = 150
	// memory is the time over which a rate that was carried is forgotten.
	memory = time.Minute
	// A budget is lifted once it has refused nothing for calm. That is also the time over which asks are compared with arrivals.
	calm = time.Second
)

// A kind is how one kind of resource is read.
type kind struct {
	cause Cause
	step  time.Duration // between readings
	// It is overloaded once its wait has grown by growth under a heavy load, or has been over its floor by standing for patience readings.
	growth, standing time.Duration
	patience         int
	// Once its queue has drained, its budget rises, slowly at first and then ever faster. It doubles in so many delays.
	doubling time.Duration
}

const ms = time.Millisecond

var (
	coresKind    = kind{CoordinatorBusy, 25 * ms, 35 * ms, 50 * ms, 40, 12}
	ledgerKind   = kind{LedgerBusy, 50 * ms, 75 * ms, 400 * ms, 36, 16}
	verifierKind = kind{VerifiersBusy, 100 * ms, 2 * ms, 1 * ms, 1, 50}
)

// A limiter limits the asks that one coordinator puts on one resource.
type limiter struct {
	kind
	gauge
	shares
	read func() meter.Reading

	readAt, takenSince time.Duration
	silent             bool // the resource has stalled, and has not served anything since
	// The rest are rates. Due is of the admitted asks whose work should be arriving now. Its mean over that of the arrivals
	// is how many of this coordinator's asks a piece of work stands for, whoever else sends work and whatever is never submitted.
	due, meanDue, meanArrived float64
	served                    float64

	// carried is the most asks a second that it has lately served with no queue.
	carried float64
	// capacity is what it served while it last had a queue, and earlier what it did the time before, or 0 if that is out of date.
	capacity, earlier float64
	budget            float64 // or 0 for no limit

	drainedAt, refusedAt time.Duration
}

// held reports whether the resource is holding work up.
func (l *limiter) held() bool { return l.silent || l.queue() > l.standing }

// refuses says why there is no room for a tenant's next ask, or returns nothing.
func (l *limiter) refuses(now time.Duration, a *account, overdraw bool) Cause {
	switch {
	case l.silent:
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
	l.readAt, l.silent = now, r.Silent > LongestPause
	if l.silent { // Asks wait for the end of a stall, and would all come on top of its backlog.
		l.stood = l.patience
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

// steer sets the budget. Delay is how long a change of it takes to show in the wait.
func (l *limiter) steer(now time.Duration, r meter.Reading, delay time.Duration) {
	asksEach, wasDraining, last := l.meanDue/l.meanArrived, l.draining, l.capacity
	found := l.gauge.read(l.kind, now, r.Wait, delay, l.heavy(now))
	switch {
	case found == queued:
		if !wasDraining && l.budget == 0 && !l.wasFull(now) {
			l.earlier = 0
		} else if !wasDraining {
			l.earlier = l.capacity
		}
		l.capacity, l.drainedAt, l.refusedAt = l.served*asksEach, now, now
	case l.earlier == 0 && (found == hiccup || found == delayed && (r.Busy > 0 || l.demand < leastBudget+rush*l.carried)):
		l.budget, l.drainedAt = 0, 0
	case found == hiccup, found == delayed: // What it served meanwhile says nothing of its capacity.
		l.capacity = max(l.capacity, l.carried)
	case wasDraining && l.capacity < rush*l.earlier && rush*l.earlier < l.carried: // The capacity is not coming back.
		l.carried = (l.carried + l.capacity) / 2
	case l.grown < l.growth:
		l.carried = max(l.carried*(1-r.Span.Seconds()/memory.Seconds()), min(l.meanDue, l.served*asksEach))
	}
	if r.Busy > 0 && r.Busy < fullAt {
		l.capacity, l.carried = (last+float64(r.Served)/r.Span.Seconds()*asksEach*fullAt/r.Busy)/2, 0
	}
	switch {
	case found == queued:
		l.budget = max(l.capacity*mostShare/(1+float64(l.queue())/float64(drainDelays*delay)), leastBudget)
	case l.budget > 0 && now-l.refusedAt < calm:
		l.budget = l.rising(now-l.drainedAt, delay)
	default:
		l.budget = 0
	}
}

// heavy reports whether the load is at the resource's capacity, or well over all that it has lately carried. Any other load
// would have fitted a moment ago, so a wait that grows under it is given time to pass.
func (l *limiter) heavy(now time.Duration) bool {
	if l.budget > 0 {
		return !l.dipped() || l.due > l.carried/mostShare || l.grown > l.standing/2
	}
	return (l.wasFull(now) || l.due > leastBudget+rush*l.carried) && l.queue() < l.standing
}

// wasFull reports whether the resource has lately had a queue at about this load.
func (l *limiter) wasFull(now time.Duration) bool {
	return l.drainedAt > 0 && now-l.drainedAt < memory && !l.dipped() && l.meanDue > mostShare*l.capacity
}

// dipped reports whether the capacity is far below what was lately carried. That may pass, as it does when TCP must open
// its window for a longer route, and it does so only if the work keeps coming.
func (l *limiter) dipped() bool { return rush*l.capacity < l.carried }

// rising is the budget so long after the queue drained.
func (l *limiter) rising(since, delay time.Duration) float64 {
	// It goes quickly back to nearly what was carried, or a little beyond after a dip, so that the same load fits again.
	known := l.carried * mostShare * mostShare
	if l.dipped() {
		known = l.carried / mostShare
	}
	base := max(l.capacity*mostShare+leastBudget/10, leastBudget)
	base = max(base, min(base*math.Exp2(float64(since)/float64(2*delay)), known))
	doublings := float64(since) / float64(l.doubling*delay)
	return base * math.Exp2(doublings*doublings)
}
