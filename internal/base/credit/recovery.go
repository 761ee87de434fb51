package credit

import "time"

// A resource has stalled if its work waits over LongestPause, and it serves less than this share of its capacity.
const stalledShare = 0.05

// A recovery gives a resource its capacity back after a stall.
//
// Working off the stall's backlog cuts the budget, and the service and the capacity follow it down. If the stall has also left
// a delay of about Short, the bank takes that for the queue that it aims at, and any budget holds still, however low.
// So once the backlog has gone, the wait that is left counts as the floor, and the capacity from before is tried, once.
type recovery struct {
	capacity float64 // before the stall, or 0 if there is none to recover from
	// The backlog has been served for drained, at a rate of up to peak. If that took long, it has shown the new capacity.
	drained time.Duration
	peak    float64
	// The wait last fell at lowAt, to low.
	low, lowAt time.Duration
	// The service shows the capacity that is tried only from shownAt.
	shownAt time.Duration
}

func (b *Bank) watchStall(now, elapsed time.Duration) {
	r, wait, rate := &b.recovery, b.all.Wait, b.service.rate
	if r.capacity == 0 && wait-b.floor > LongestPause && rate < stalledShare*b.capacity {
		*r = recovery{capacity: b.capacity}
	}
	if r.capacity == 0 {
		return
	}
	backlog := wait-b.floor > b.Long
	if r.peak = max(r.peak, rate); backlog && rate >= stalledShare*r.capacity {
		r.drained += elapsed
	}
	switch {
	case backlog || wait < r.low-b.Short/4 || b.Overflowing || b.all.Backlog > b.Short:
		r.low, r.lowAt = wait, now
	case now-r.lowAt > b.delay():
		if r.drained > measureFor {
			r.capacity = min(r.capacity, r.peak)
		}
		if b.limited && goingAway*rate < r.capacity {
			b.floor, b.queue, b.capacity = min(r.low, wait), 0, max(b.capacity, r.capacity)
			r.shownAt = now + b.delay()
		}
		r.capacity = 0
	}
}
