package admit

import (
	"time"

	"regioncheck/internal/base/meter"
)

const (
	// A bound is tried once the wait is tolerated over its floor. It shrinks by shrink, and grows by grow, in each period.
	tolerated    = 60 * ms
	shrink, grow = 0.8, 1.1
)

// A bound limits the work in flight, and shrinks only while that shortens the wait.
type bound struct {
	most            float64 // or 0 for no limit
	shrinking       bool
	waitWas, nextAt time.Duration
}

func (l *limiter) steerByBound(now time.Duration, r meter.Reading, delay time.Duration) {
	b := &l.bound
	l.draining, l.wait, l.floor = false, r.Wait, min(l.floor, r.Wait)
	if now >= b.nextAt {
		switch {
		case b.shrinking && r.Wait > b.waitWas*9/10 && r.Wait < b.waitWas*11/10:
			b.most, b.shrinking, l.floor = b.most/shrink, false, r.Wait
		case l.queue() > tolerated:
			b.most, b.shrinking = shrink*l.served*r.Wait.Seconds(), true
		case now-l.refusedAt > calm:
			b.most, b.shrinking = 0, false
		default:
			b.most, b.shrinking = b.most*grow, false
		}
		if b.waitWas = r.Wait; b.most > 0 {
			b.nextAt = now + 2*delay + l.queue()
		}
	}
	if l.budget = 0; b.most > 0 { // By Little's law, this rate keeps that much in flight.
		l.budget = max(min(b.most/max(r.Wait, ms).Seconds(), rush*l.served)*l.meanDue/l.meanArrived, leastBudget)
	}
}
