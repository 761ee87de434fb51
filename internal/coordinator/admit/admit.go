// Package admit decides which asks a coordinator takes on. It touches no socket or clock.
//
// Whatever can be overloaded has a limiter, and all work alike: the coordinator's cores, the ledger, and each
// verifier. A limiter is open until its resource is overloaded. Then it hands out this coordinator's share of the
// capacity that the resource shows, less what it takes to drain the queue, and divides that fairly between tenants.
package admit

import (
	"math/rand/v2"
	"sync"
	"time"

	"regioncheck/internal/base/meter"
	"regioncheck/internal/protocol/beat"
)

// Cause says why an ask was refused.
type Cause uint8

// The causes of a refusal.
const (
	SubjectLimit    Cause = iota + 1 // the subject asks too often
	CoordinatorBusy                  // another coordinator may have room
	LedgerBusy
	VerifiersBusy
)

// Refusal is the answer to an ask. The zero value admits it.
type Refusal struct {
	Cause      Cause
	RetryAfter time.Duration // whole seconds, spread so that retries do not come together
}

// Refused reports whether the ask must be answered with retry-later.
func (r Refusal) Refused() bool { return r.Cause != 0 }

// The lag is a mean of about lagChecks checks, in which none counts for more than longestLag.
const lagChecks, longestLag = 500, 3 * time.Second

// retrySpread is how many different waits are handed out, a second apart.
const retrySpread = 5

// refuse returns a refusal whose wait is over atLeast.
func refuse(cause Cause, atLeast time.Duration) Refusal {
	return Refusal{cause, atLeast.Truncate(time.Second) + time.Duration(1+rand.IntN(retrySpread))*time.Second}
}

// Verifier is a verifier's last word on its load. A *roster.Member is one.
type Verifier interface {
	Status() (status beat.Status, up bool)
}

// Config holds what a controller reads. None of it may block.
type Config struct {
	// Now is the time since any fixed moment.
	Now           func() time.Duration
	Cores, Ledger func() meter.Reading
	// RepeatRate is the most that Repeat allows one address in a second.
	RepeatRate float64
}

// Controller admits or refuses asks. It is safe for concurrent use.
type Controller struct {
	now func() time.Duration

	mu        sync.Mutex
	subjects  *subjects
	repeats   repeats
	own       []*limiter // the ledger and the cores
	verifiers map[Verifier]*limiter
	queues    []*Queue
}

// New returns a controller with every limiter open.
func New(cfg Config) *Controller {
	return &Controller{
		now: cfg.Now, repeats: repeats{most: cfg.RepeatRate, level: cfg.RepeatRate}, subjects: newSubjects(), verifiers: map[Verifier]*limiter{},
		own: []*limiter{newLimiter(ledgerKind, cfg.Ledger), newLimiter(coresKind, cfg.Cores)},
	}
}

func newLimiter(k kind, read func() meter.Reading) *limiter {
	return &limiter{kind: k, read: read, shares: shares{accounts: map[string]*account{}}}
}

// Full refuses so many asks, before they are decoded, if there is no room for the first. It takes no room.
func (c *Controller) Full(tenant string, asks int) Refusal {
	c.mu.Lock()
	defer c.mu.Unlock()
	refusal := refusalOf(c.now(), tenant, c.own, 1)
	if refusal.Refused() {
		for _, l := range c.own {
			l.account(tenant).asked += asks
		}
	}
	return refusal
}

// Admit is the first step, before verifiers are picked. It holds the subject to
// subjectRate asks a second, and takes room on the cores and the ledger.
func (c *Controller) Admit(tenant, subject string, subjectRate float64) Refusal {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	// The subject comes first, so that one in a loop spends nothing of its tenant's share.
	if wait := c.subjects.take(now, tenant, subject, subjectRate); wait > 0 {
		return refuse(SubjectLimit, wait)
	}
	// A batch that Full let in may overdraw. Otherwise every batch would be decoded, for the sake of its first few asks.
	return take(now, tenant, c.own, 2)
}

// Submitted notes how long after its ask a check was first submitted.
func (c *Controller) Submitted(lag time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.own {
		if lag < l.lag || !l.queued { // Checks that a pause or a queue has held up would slow its draining.
			l.lag += (min(max(lag, 0), longestLag) - l.lag) / lagChecks
		}
	}
}

// Work takes room on the cores alone, for a request that leads to no check.
func (c *Controller) Work(tenant string) Refusal {
	c.mu.Lock()
	defer c.mu.Unlock()
	return take(c.now(), tenant, c.own[1:], 1)
}

// Repeat reports whether there is room for a submission that no ask has paid for, and charges it to the caller's address.
func (c *Controller) Repeat(address string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	if c.subjects.take(now, "", address, c.repeats.rate(now)) > 0 {
		return false
	}
	c.repeats.taken++
	return true
}

// Place is the second step: it takes room on the picked verifiers. priority says that the tenant is well under its
// share on the busiest of them, which should then shed its passes last.
func Place[V Verifier](c *Controller, tenant string, picked []V) (priority bool, r Refusal) {
	limiters := make([]*limiter, 0, 8)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, verifier := range picked {
		limiters = append(limiters, c.limiterOf(verifier))
	}
	r = take(c.now(), tenant, limiters, 1)
	busiest := -1.0
	for _, l := range limiters {
		if l.load > busiest {
			busiest, priority = l.load, l.modest(l.account(tenant))
		}
	}
	return priority, r
}

func (c *Controller) limiterOf(verifier Verifier) *limiter {
	l := c.verifiers[verifier]
	if l == nil {
		l = newLimiter(verifierKind, func() meter.Reading {
			status, _ := verifier.Status()
			return meter.Reading{Arrived: status.Exchanges + status.Refused, Served: status.Exchanges, Busy: min(status.Busy, 1)}
		})
		c.verifiers[verifier] = l
	}
	return l
}

// Pressure is the greater load of the cores and the ledger, where 1 is too much.
func (c *Controller) Pressure() (pressure float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.own {
		if l.update(c.now()); l.stalled {
			pressure = max(pressure, 1)
		}
		pressure = max(pressure, l.load)
	}
	return pressure
}

func refusalOf(now time.Duration, tenant string, limiters []*limiter, bursts int) (r Refusal) {
	for _, l := range limiters {
		l.update(now)
		if cause := l.refuses(now, l.account(tenant), bursts); cause != 0 && !r.Refused() {
			r = refuse(cause, 0)
		}
	}
	return r
}

// take takes room on all the limiters, or on none.
func take(now time.Duration, tenant string, limiters []*limiter, bursts int) Refusal {
	r := refusalOf(now, tenant, limiters, bursts)
	for _, l := range limiters {
		a := l.account(tenant)
		if a.asked++; !r.Refused() {
			l.take(now, a)
		}
	}
	return r
}
