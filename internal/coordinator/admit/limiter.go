package admit

import (
	"time"

	"regioncheck/internal/base/meter"
	"regioncheck/internal/ledger/credit"
)

const (
	// LongestPause is how long a resource may serve nothing before asks are refused. A change of leader takes less.
	LongestPause = 750 * ms
	// The first answer after a pause takes a few round trips more, on a new connection.
	reconnectTrips, longestReconnect = 4, 250 * ms
	// longestWork is the pause of a resource that answers meanwhile, such as a leader whose disks have just slowed.
	longestWork = 1500 * ms
	// step is the least time between two readings of a resource.
	step = 25 * ms

	ms = time.Millisecond
)

// A resource states what it can take. It is told the asks a second that want it, and how many it has been given in all.
type resource func(now time.Duration, demand float64, taken int) credit.Allowance

// A limiter holds one coordinator's asks to what one resource allows, and shares that between tenants.
type limiter struct {
	shares
	cause   Cause
	read    resource
	readAt  time.Duration
	allowed credit.Allowance
}

func newLimiter(cause Cause, read resource) *limiter {
	return &limiter{cause: cause, read: read, readAt: -step, shares: shares{accounts: map[string]*account{}, shallow: cause == VerifiersBusy}}
}

// update takes a reading if one is due. Asks drive it, so an unused limiter costs nothing.
func (l *limiter) update(now time.Duration, reserved *reservations) {
	elapsed := now - l.readAt
	if elapsed < step {
		return
	}
	l.readAt = now
	l.tally(now, elapsed)
	reserved.advance(now)
	l.allowed = l.read(now, l.demand, l.taken)
	l.divide(l.allowed.Rate, l.allowed.Ceiling)
}

func (l *limiter) stalled() bool {
	a := &l.allowed
	if a.Working {
		return a.Silent > longestWork+2*a.Delay
	}
	return a.Silent > LongestPause+min(reconnectTrips*a.Delay, longestReconnect)
}

// refuses says why there is no room for a tenant's next ask, or returns nothing.
func (l *limiter) refuses(now time.Duration, a *account, overdraw bool) Cause {
	switch {
	case l.stalled():
		return Stalled
	case l.hasRoom(now, a, overdraw):
		return ""
	case l.level == 0 && l.cause == LedgerBusy:
		return TooManyOut
	}
	return l.cause
}

const (
	// checkCost is the work of a whole check, in the units of the cores' meter.
	checkCost = 6
	// coresTolerance is less than the ledger's, since a check waits for a core four times.
	coresTolerance = 50 * ms
	// The cores are saturated while all work waits for over coresSlack.
	coresSlack = 3 * ms
)

// coresOf reads the queue in which work waits for a core.
func coresOf(read func() meter.Reading, reserved *reservations) resource {
	budget := credit.Budget{Tolerance: coresTolerance}
	return func(now time.Duration, demand float64, _ int) credit.Allowance {
		r := read()
		wait := r.Wait
		if r.Served == 0 {
			wait = r.Silent
		}
		cost := 1 + (checkCost-1)*reserved.yield() // of the usual ask
		budget.Note(instant(now), credit.Usage{Served: float64(r.Served), Demand: demand * cost, Saturated: wait > coresSlack, Wait: wait})
		return credit.Allowance{Rate: budget.Rate(instant(now)) / cost, Ceiling: r.Capacity / cost, Queue: wait, Silent: r.Silent}
	}
}
