package admit

import (
	"math"
	"time"

	"regioncheck/internal/base/meter"
)

// steer sets the budget. Delay is how long a change of it takes to show in the wait.
func (l *limiter) steer(now time.Duration, r meter.Reading, delay time.Duration) {
	asksEach, wasDraining, last := l.meanDue/l.meanArrived, l.draining, l.capacity
	found := l.gauge.read(l.kind, now, r.Wait, delay, l.heavy(now), l.backlogged || l.swamped(r))
	switch {
	case found == queued:
		if !wasDraining && l.budget == 0 && !l.wasFull(now) {
			l.earlier = 0
		} else if !wasDraining {
			l.earlier = l.capacity
		}
		l.capacity, l.drainedAt, l.refusedAt = l.served*asksEach, now, now
	case l.earlier == 0 && !l.resuming && (found == hiccup || found == delayed && (r.Busy > 0 || l.demand < leastBudget+rush*l.carried)):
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
		l.budget, l.resuming = 0, false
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

// swamped reports whether the load is several times both what the resource has carried and what it serves. The wait can then pass
// from none to long within a reading or two, and to give it time would admit many seconds of work. Asks that lead to no work do not count.
func (l *limiter) swamped(r meter.Reading) bool {
	return l.due > leastBudget+swamping*max(l.carried, l.served) && r.Arrived > 1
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
	doublings := float64(since) / float64(delay) / l.doubling
	return base * math.Exp2(doublings*doublings)
}
