package admit

import (
	"math"
	"time"

	"regioncheck/internal/base/meter"
)

// LongestPause is how long a resource may serve nothing before asks are refused. A change of leader takes less.
const LongestPause = 750 * time.Millisecond

// The first answer after a pause takes a few round trips more, on a new connection.
const reconnectTrips, longestReconnect = 4, 250 * time.Millisecond

// A kind says how one kind of resource is read.
type kind struct {
	cause Cause
	step  time.Duration // between readings
	// A queue of short is enough to limit a rush. Any other load is limited once it has had a queue of long for patience readings.
	short, long time.Duration
	patience    int
	// After a queue has drained, the budget rises, slowly at first and then ever faster. It doubles in so many feedback delays.
	doubling float64
	// It starts from this share of the capacity, and so many asks a second more, which evens out the budgets of several coordinators.
	share, added float64
}

const ms = time.Millisecond

var (
	coresKind    = kind{CoordinatorBusy, 25 * ms, 20 * ms, 50 * ms, 40, 12, mostShare, leastBudget / 5}
	ledgerKind   = kind{LedgerBusy, 50 * ms, 60 * ms, 400 * ms, 36, 16, mostShare, leastBudget / 5}
	verifierKind = kind{VerifiersBusy, 100 * ms, ms, ms, 1, 200, 1, 0} // It tells its capacity, less a margin, so that needs no search.
)

// A limiter limits the asks that one coordinator puts on one resource.
type limiter struct {
	kind
	shares
	onset
	control
	telling
	interrupted *interruption // nil if there is none
	read        func() meter.Reading

	readAt, takenSince time.Duration
	stalled            bool
	// wait is how long work waits, and floor the part of it that refusing does not remove, as far as is known.
	wait, floor time.Duration

	// Offered is the rate of the asks whose work would be arriving now, and due is the part of it that was admitted.
	offered, due float64
	// The mean of due over that of the arrivals is how many of this coordinator's asks a piece of work stands for,
	// whoever else sends work and whatever is never submitted.
	meanDue, meanArrived float64
	served               float64 // pieces of work a second
	// carried is the most asks a second that the resource has lately served. It halves in a minute.
	carried float64
	// proven is the most pieces of work a second that it has lately served, or is known to have room for. It halves in a minute.
	proven float64
	// total is how many it serves a second, whoever sends them.
	total float64
	// backlog is how long work has been held back from the resource. That is a queue for certain.
	backlog time.Duration
}

func newLimiter(k kind, read func() meter.Reading) *limiter {
	l := &limiter{kind: k, read: read, floor: k.long, onset: onset{usual: k.long}, shares: shares{accounts: map[string]*account{}}}
	l.shallow = k.cause == VerifiersBusy
	return l
}

func (l *limiter) queue() time.Duration { return l.wait - l.floor }

// roundTrip is the floor, once work has been served to measure it by.
func (l *limiter) roundTrip() time.Duration {
	if l.served == 0 {
		return 0
	}
	return l.floor
}

func (l *limiter) longestSilence() time.Duration {
	return LongestPause + min(reconnectTrips*l.roundTrip(), longestReconnect)
}

// queueing reports whether the wait has lately risen, or is being drained.
func (l *limiter) queueing() bool {
	if l.budget > 0 {
		return l.draining
	}
	return l.wait-l.usual > l.short
}

// held reports whether the resource is holding work up.
func (l *limiter) held() bool { return l.stalled || l.queue() > l.long }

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
	elapsed := now - l.readAt
	if elapsed < l.step {
		return
	}
	r := l.read()
	l.tally(now, elapsed)
	l.backlog, l.total = r.Backlog, r.Total
	smooth(&l.offered, l.demand, elapsed, max(lag-demandHalfLife, 0))
	switch l.readAt, l.stalled = now, r.Silent > l.longestSilence(); {
	case l.stalled: // If the stall leaves a backlog, it is drained at once.
		l.stood, l.highest, l.resuming = l.patience, 0, true
		return
	case r.Served > 0 && r.Span > 0:
		l.wait, l.floor = r.Wait, min(l.floor, r.Wait)
		smooth(&l.due, float64(l.taken)/(now-l.takenSince).Seconds(), r.Span, lag)
		l.taken, l.takenSince = 0, now
		smooth(&l.meanDue, l.due, r.Span, 700*ms+2*lag)
		smooth(&l.meanArrived, float64(r.Arrived)/r.Span.Seconds(), r.Span, 700*ms+2*lag)
		// A long queue holds repeats, which are served in bursts that say nothing of the capacity.
		smooth(&l.served, float64(r.Served)/r.Span.Seconds(), r.Span, 200*ms+l.queue())
	// On a thin link answers come far apart, and a flood would pile up before the next.
	case r.Silent > l.wait+l.long/2 && r.Arrived > leastRush:
		l.wait = r.Silent
	case l.budget > 0 && r.Silent == 0 && now-max(l.refusedAt, l.takenSince) > liftAfter: // An idle resource gives no reading to steer by.
		l.lift()
		l.divide(now, 0)
		return
	default:
		return
	}
	asksEach := l.meanDue / max(l.meanArrived, 1)
	serves := l.served * asksEach
	l.carried = max(l.carried*math.Exp2(-elapsed.Minutes()), min(l.due, serves))
	l.proven = max(l.proven*math.Exp2(-elapsed.Minutes()), l.served+r.Spare)
	l.believe(now, r, asksEach)
	if l.budget > 0 || l.overloaded(now, elapsed, r, serves) {
		l.steer(now, serves, lag+l.floor+2*l.step)
	}
	l.divide(now, l.budget)
}

// smooth moves a mean of about the last period towards a value that has held for span.
func smooth(mean *float64, value float64, span, period time.Duration) {
	*mean += (value - *mean) * span.Seconds() / (span + period).Seconds()
}
