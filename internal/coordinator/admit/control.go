package admit

import (
	"math"
	"time"
)

const (
	// leastBudget, in asks a second, is the least while there is no queue.
	leastBudget = 75
	// mostBudget is more than any load. It keeps a rising budget finite: an infinite one would make a tenant's tokens NaN.
	mostBudget = 1e9
	// mostShare of what a resource serves is handed out as the last of its queue drains, and less while that is long.
	mostShare = 0.95
	// A queue is worked off in so many feedback delays. Draining faster would overshoot, and leave the resource idle.
	drainDelays = 2.5
	// A resource that serves under idleShare of what it did has no queue.
	idleShare = 0.75
	// deeperCut is the share of its budget that a deepened drain keeps.
	deeperCut = 0.75
	// A budget that rises quickly doubles in so many feedback delays.
	quickDoubling = 4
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
	deepened bool // This drain has had no effect, and is being tried with a deeper cut.
	resuming bool // The last queue was left by a stall, so it says little of the capacity.
	// In this drain the wait has peaked at high, and has then been down to low. One of them last moved at movedAt,
	// which afterwards is when the drain ended.
	high, low, movedAt time.Duration
	servedAtLow        float64
	// jitter is how far the wait has been seen to rise and fall by itself since the last drain.
	jitter time.Duration
	// The budget was first set at beganAt.
	beganAt, refusedAt, fullUntil time.Duration
}

// notch is the least change of the wait that counts.
func (k kind) notch() time.Duration { return k.short / 4 }

// relapse is how far a wait must rise again for its drain to start over. A backlog that is given up comes back in waves, and
// the trough between two is no floor.
func (k kind) relapse() time.Duration { return max(k.long, ledgerKind.long) }

// steer sets the budget. Delay is the feedback delay: how long a change of the budget takes to show in the wait.
func (l *limiter) steer(now time.Duration, serves float64, delay time.Duration) {
	l.resume(now, delay)
	notch := l.notch()
	switch {
	case l.budget == 0:
		l.draining, l.high, l.low, l.movedAt, l.beganAt, l.refusedAt = true, l.wait, l.wait, now, now, now
	case !l.draining:
		if l.queue() > l.short+l.jitter {
			l.interrupt(now)
			l.draining, l.high, l.low, l.movedAt, l.resuming = true, l.wait, l.wait, now, false
		}
	case l.wait > min(l.high+notch, l.low+l.relapse()):
		l.high, l.low, l.movedAt = l.wait, l.wait, now
	case l.queue() > notch && l.wait < l.low-notch:
		l.low, l.movedAt, l.servedAtLow = l.wait, now, l.served
	case l.queue() <= notch || l.idles():
		l.endDrain(now, delay)
	case now-l.movedAt <= 2*delay+l.queue() || l.backlog >= l.short:
		if l.wait > l.low+notch {
			l.servedAtLow = 0
		}
	case l.mayBeOthers(now):
		l.deepened, l.movedAt = true, now
	default:
		l.endDrain(now, delay)
	}
	switch {
	case l.draining && l.hiccups(now):
		l.budget = max(l.capacity*l.share, leastBudget)
	case l.draining:
		if l.queue() > notch {
			l.capacity = serves
			if l.resuming && l.cause == LedgerBusy { // Few asks were admitted for the saves that a stall has left.
				l.capacity = max(serves, l.served)
			}
		}
		l.budget = max(serves*l.share, leastBudget) / (1 + float64(l.queue())/(drainDelays*float64(delay)))
		if l.deepened {
			l.budget *= deeperCut
		}
		// However slow the checks, next to nothing is added to a backlog that makes them late.
		l.budget = max(l.budget*(1-float64(l.backlog)/float64(longestBacklog)), min(l.budget, leastBudget))
	case now-l.refusedAt < liftAfter:
		l.budget = min(l.rising(float64(now-l.movedAt)/float64(delay)), mostBudget)
	default:
		l.lift()
	}
}

// idles reports whether little of the wait is left, and that has held still while the resource has come to serve far less.
// One with a queue would have gone on at its capacity.
func (l *limiter) idles() bool {
	return l.queue() < min((l.high-l.floor)/2, l.long) && l.served < idleShare*l.servedAtLow && l.backlog < l.short
}

// mayBeOthers reports whether a short queue may have stayed only because other coordinators took the room that a mild cut made.
func (l *limiter) mayBeOthers(now time.Duration) bool {
	return l.cause == LedgerBusy && !l.deepened && l.queue() < l.long && !l.rushes(l.carried) && (now < l.fullUntil || l.creep.creeps())
}

func (l *limiter) lift() {
	l.budget, l.resuming, l.interrupted, l.onset = 0, false, nil, onset{usual: l.wait}
}

// rising is the budget so many feedback delays after a drain.
func (l *limiter) rising(delays float64) float64 {
	from := max(l.capacity*l.share+l.added, leastBudget)
	quickly := from * math.Exp2(delays/quickDoubling)
	if l.resuming {
		return quickly
	}
	// It goes quickly back to what was carried, since a dip in the capacity may have passed.
	return max(from, min(quickly, l.carried)) * math.Exp2(delays*delays/(l.doubling*l.doubling))
}

// endDrain is called once the queue has gone, or the wait has stopped falling.
func (l *limiter) endDrain(now, delay time.Duration) {
	least := min(l.low, l.wait)
	drained := least-l.floor <= l.short
	// A queue that went before refusing could have had any effect was a burst. A wait that stayed is a delay, but a rush
	// still needs its budget. A verifier does not, since it turns provers away by itself.
	burst, delayed := !l.resuming && now-l.beganAt < delay, !drained && (!l.rushes(l.carried) || l.cause == VerifiersBusy)
	if now > l.fullUntil && (burst || delayed) {
		l.refusedAt = now - liftAfter
	} else if drained {
		l.carried, l.fullUntil = min(l.carried, (l.carried+l.capacity)/2), now+fullFor
	}
	if drained {
		l.interrupted = nil
	}
	l.draining, l.floor, l.movedAt = false, least, now
	l.deepened, l.jitter, l.servedAtLow = false, 0, 0
}
