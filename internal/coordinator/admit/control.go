package admit

import (
	"math"
	"time"
)

const (
	// leastBudget is in asks a second. A tenth of it is added after each drain, which evens out the budgets of several coordinators.
	leastBudget = 150
	// mostShare of what a resource serves is handed out as the last of its queue drains, and less while that is long.
	mostShare = 0.95
	// A queue is worked off in so many feedback delays. Draining faster would overshoot, and leave the resource idle.
	drainDelays = 3
	// A budget is lifted once it has refused nothing for liftAfter.
	liftAfter = time.Second
	// For fullFor after a queue has drained, a short one is not given the benefit of the doubt.
	fullFor = 10 * time.Second
)

// A control is the state of a budget, which in turn drains a queue and rises until the next one forms.
// Each drain also tests the wait: what refusing does not remove is delay, and becomes the floor.
type control struct {
	budget   float64 // asks a second, or 0 for no limit
	capacity float64 // what the resource served while it last had a queue
	draining bool
	// In this drain the wait has peaked at high, and has then been down to low. One of them last moved at movedAt,
	// which afterwards is when the drain ended.
	high, low, movedAt   time.Duration
	refusedAt, fullUntil time.Duration
}

// steer sets the budget. Delay is the feedback delay: how long a change of the budget takes to show in the wait.
func (l *limiter) steer(now time.Duration, serves float64, delay time.Duration) {
	notch := l.short / 4 // the least change that counts
	switch {
	case !l.draining:
		if l.budget == 0 || l.queue() > l.short {
			l.draining, l.high, l.low, l.movedAt, l.refusedAt = true, l.wait, l.wait, now, now
		}
	case l.wait > l.high+notch:
		l.high, l.low, l.movedAt = l.wait, l.wait, now
	case l.queue() > notch && l.wait < l.low-notch:
		l.low, l.movedAt = l.wait, now
	case l.queue() <= notch || now-l.movedAt > 2*delay+l.queue():
		l.endDrain(now, serves)
	}
	switch {
	case l.draining:
		if l.queue() > notch {
			l.capacity = serves
		}
		l.budget = max(serves*mostShare/(1+float64(l.queue())/float64(drainDelays*delay)), leastBudget)
	case now-l.refusedAt < liftAfter:
		// It goes quickly back to what was carried, since a dip in the capacity may have passed.
		delays, from := float64(now-l.movedAt)/float64(delay), max(l.capacity*mostShare+leastBudget/10, leastBudget)
		l.budget = max(from, min(from*math.Exp2(delays/2), l.carried)) * math.Exp2(delays*delays/(l.doubling*l.doubling))
	default:
		l.budget, l.onset = 0, onset{usual: l.wait}
	}
}

// endDrain is called once the queue has gone, or the wait has stopped falling.
func (l *limiter) endDrain(now time.Duration, serves float64) {
	drained := l.queue() <= l.short
	if !l.rushes(l.carried) && now > l.fullUntil && (!drained || l.offered < serves) { // It was a delay or a pause.
		l.refusedAt = now - liftAfter
	} else if drained {
		l.carried, l.fullUntil = min(l.carried, (l.carried+l.capacity)/2), now+fullFor
	}
	l.draining, l.floor, l.movedAt = false, l.wait, now
}
