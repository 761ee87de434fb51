package admit

import (
	"time"

	"regioncheck/internal/base/credit"
)

const ms = time.Millisecond

// A resource says what one coordinator may put on it.
type resource interface {
	// grant takes what has been asked of it since the last call. A resource that has stalled takes nothing.
	grant(now time.Duration, u use) (g credit.Grant, stalled bool)
}

// A use is one coordinator's asks of a resource over a span.
type use struct {
	span   time.Duration
	demand float64 // asks a second
	taken  int
	spared float64 // of those: see shares
	// lag is how long an admitted ask takes to be submitted.
	lag time.Duration
}

// A limiter holds the asks that one coordinator puts on one resource to its grant.
type limiter struct {
	cause    Cause
	resource resource
	every    time.Duration // how often the grant is renewed
	// prompt reports whether a tenant's checks come back at once. It is nil if the resource has no forecast.
	prompt func(tenant string) bool

	shares
	credit.Grant
	stalled   bool
	grantedAt time.Duration
}

func newLimiter(cause Cause, r resource, every time.Duration) *limiter {
	return &limiter{cause: cause, resource: r, every: every, shares: shares{accounts: map[string]*account{}, shallow: cause == VerifiersBusy}}
}

// update renews the grant if that is due. Checks drive it, so an unused limiter costs nothing.
func (l *limiter) update(now, lag time.Duration) {
	elapsed := now - l.grantedAt
	if elapsed < l.every {
		return
	}
	l.tally(now, elapsed)
	l.Grant, l.stalled = l.resource.grant(now, use{elapsed, l.demand, l.taken, l.spared, lag})
	l.grantedAt = now
	l.taken, l.spared = 0, 0
	l.divide(now, l.Grant, l.prompt)
}

// pressure is the queue as a share of the longest that is tolerated.
func (l *limiter) pressure() float64 {
	kind := credit.Ledger
	if l.cause == CoordinatorBusy {
		kind = credit.Cores
	}
	return float64(max(l.Wait-l.Floor, 0)) / float64(kind.Long)
}

// held reports whether the resource is holding work up.
func (l *limiter) held() bool { return l.stalled || l.pressure() > 1 }

// refuses says why there is no room for a tenant's next ask, or returns nothing.
func (l *limiter) refuses(now time.Duration, a *account, overdraw bool) Cause {
	switch {
	case l.stalled:
		return Stalled
	case l.hasRoom(now, a, overdraw):
		return ""
	}
	return l.cause
}
