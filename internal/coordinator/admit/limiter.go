package admit

import (
	"time"

	"regioncheck/internal/base/meter"
)

// A delay, here, is how long a change in what is admitted takes to show in the wait.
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
	// A load of so many times what is served is refused as soon as the wait is long.
	swamping = 3
	// A flood is so many times what a resource is known to serve.
	flood = 2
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
	doubling float64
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
	// backlogged says that more work is waiting than the resource has shown that it can serve in half a second, during a flood.
	backlogged bool
	// resuming is set from a stall until the budget is lifted. What was asked meanwhile is unknown, and may be a rush.
	resuming bool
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
	case l.backlogged && !l.modest(a):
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
	// A budget comes only after waits have been seen. By then a flood would have queued more than its callers wait for.
	known := max(l.served, l.carried)
	l.backlogged = l.demand > leastBudget+flood*known && max(r.Wait, r.Silent) > l.standing/2 && float64(r.Open) > leastBudget+known/2
	if l.silent { // Asks wait for the end of a stall, and would all come on top of its backlog.
		l.stood, l.resuming = l.patience, true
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
