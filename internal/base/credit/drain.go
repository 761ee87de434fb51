package credit

import "time"

const (
	// A drain holds back drainDepth of the budget, until that comes to drainedQueues times the queue that a budget aims at.
	drainDepth, drainedQueues = 0.3, 1.3
	// The next is due once that queue has stood for drainEvery, or for twice as long if the last one found it real.
	drainEvery = time.Second
)

// A drain finds the floor under a limit.
//
// Work takes longer under load even where nothing is full, as batches grow and hosts stall. A delay of Short looks like the queue
// that a budget aims at, so any budget would hold still, however low. So now and then more is held back than such a queue
// would hold. What is left of the wait is the floor.
type drain struct {
	stood time.Duration
	// The cut lasts until cutUntil, and has shown by until. That is 0 between drains.
	cutUntil, until time.Duration
	least           time.Duration // wait
}

func (d *drain) open() bool { return d.until > 0 }

func (b *Bank) watchDrain(now, elapsed time.Duration) {
	d, wait := &b.drain, b.all.Wait
	d.least = min(d.least, wait)
	switch {
	// No cut would show soon if the work is slow provers', and a queue that overflows or grows is real.
	case !b.limited || b.forecast.ahead || b.Overflowing || b.all.Backlog > b.Long || d.open() && wait > d.least+5*b.Short/2:
		*d = drain{}
	case !d.open():
		if b.busy() && b.queue < 2*b.Short {
			d.stood += elapsed
		}
		if d.stood >= drainEvery {
			cutUntil := now + time.Duration(drainedQueues*float64(b.Short)/drainDepth)
			*d = drain{cutUntil: cutUntil, until: cutUntil + b.delay() + b.all.Lag/2, least: wait}
		}
	case now > d.until || d.least <= b.floor+b.Short/8 && b.queue < b.Short/4:
		b.endDrain(now)
	}
}

func (b *Bank) endDrain(now time.Duration) {
	found := b.drain.least < b.floor+b.Short/4
	b.floor, b.drain = b.drain.least, drain{}
	b.cut = cut{b.all.Wait, b.all.Wait, now, b.capacity}
	if found {
		b.drain.stood = -drainEvery
	}
}
