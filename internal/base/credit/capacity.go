package credit

import (
	"math"
	"time"
)

// A queue is being worked off, and not fed, while less than this share of the service arrives.
const fedShare = 0.7

// raiseCapacity believes what has just been served. The burst that follows a hiccup would set a budget too high, so under a limit a mean counts.
func (b *Bank) raiseCapacity(elapsed time.Duration) {
	s, fade := &b.service, math.Exp2(-elapsed.Minutes())
	shown := s.rate
	if b.limited && b.hopeful() {
		shown = min(shown, b.all.Arrived)
		b.capacity = max(b.capacity, s.mean(lumpySteps/2))
	}
	if b.busy() {
		b.capacity = max(b.capacity, shown/rush)
	} else {
		b.capacity = max(b.capacity*fade, shown)
	}
	b.best = max(b.best*fade, s.mean(lumpySteps))
}

// lowerCapacity follows the service of a queue.
//
// A backlog ends in repeats, and then in a gap while no asks were admitted. Neither says anything of the capacity. So while there is
// hope, only a queue that is fed counts, and the budget is back where it was as soon as a backlog has gone.
func (b *Bank) lowerCapacity(elapsed time.Duration) {
	served := b.service.rate
	if b.hopeful() {
		served = b.service.mean(min(b.queuedSteps, lumpySteps))
		if b.queuedSteps < rateSteps || b.all.Arrived < fedShare*served {
			return
		}
	}
	if b.busy() && b.service.steps[0] > 0 {
		Smooth(&b.capacity, served, elapsed, b.floor+rateSteps*b.Step)
	}
}
