// Package admit decides which asks a coordinator takes on. It touches no socket or clock.
//
// The coordinator's cores, the ledger and each verifier state how many checks a second they can take. A limiter for each
// divides that fairly between tenants. A challenge reserves its save, and a tenant with many reservations is held to
// what is known to fit, since its load shows only seconds later. See journal/credits.md.
package admit

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"regioncheck/internal/base/meter"
	"regioncheck/internal/ledger/credit"
)

// Cause says why an ask was refused. It is also a label of metrics.
type Cause string

// The causes of a refusal.
const (
	SubjectLimit    Cause = "subject" // the subject asks too often
	CoordinatorBusy Cause = "cores"   // another coordinator may have room
	Stalled         Cause = "stalled" // the ledger or the cores serve nothing, perhaps only for this coordinator
	LedgerBusy      Cause = "ledger"
	VerifiersBusy   Cause = "verifiers"
	TooManyOut      Cause = "unsubmitted" // the tenant reserves saves faster than the ledger could make them
)

// Refusal is the answer to an ask. The zero value admits it.
type Refusal struct {
	Cause      Cause
	RetryAfter time.Duration // whole seconds, spread so that retries do not come together
}

// Refused reports whether the ask must be answered with retry-later.
func (r Refusal) Refused() bool { return r.Cause != "" }

// retrySpread is how many different waits are handed out, a second apart.
const retrySpread = 5

// refuse returns a refusal whose wait is over atLeast.
func refuse(cause Cause, atLeast time.Duration) Refusal {
	return Refusal{cause, atLeast.Truncate(time.Second) + time.Duration(1+rand.IntN(retrySpread))*time.Second}
}

// Config holds what a controller reads. None of it may block.
type Config struct {
	// Now is the time since any fixed moment.
	Now   func() time.Duration
	Cores func() meter.Reading
	// Ledger is told the saves a second that asks would lead to, and how many are reserved.
	Ledger func(demand float64, reserved int) credit.Allowance
	// RepeatRate is the most that Repeat allows one address in a second.
	RepeatRate float64
}

// Controller admits or refuses asks. It is safe for concurrent use.
type Controller struct {
	now func() time.Duration

	mu        sync.Mutex
	subjects  *subjects
	repeats   repeats
	reserved  reservations
	own       []*limiter // the ledger and the cores
	verifiers map[Verifier]*limiter
}

// New returns a controller with every limiter open.
func New(cfg Config) *Controller {
	c := &Controller{
		now: cfg.Now, repeats: repeats{most: cfg.RepeatRate, level: cfg.RepeatRate}, subjects: newSubjects(), verifiers: map[Verifier]*limiter{},
		reserved: reservations{tabs: map[string]*tab{}},
	}
	ledger := func(_ time.Duration, demand float64, _ int) credit.Allowance {
		yield := c.reserved.yield()
		allowed := cfg.Ledger(demand*yield, max(c.reserved.total, 0))
		allowed.Rate /= yield
		allowed.Ceiling /= yield
		return allowed
	}
	c.own = []*limiter{newLimiter(LedgerBusy, ledger), newLimiter(CoordinatorBusy, coresOf(cfg.Cores, &c.reserved))}
	return c
}

// Full refuses so many asks, before they are decoded, if there is no room for the first. It takes no room.
func (c *Controller) Full(tenant string, asks int) Refusal {
	c.mu.Lock()
	defer c.mu.Unlock()
	refusal := c.refusalOf(c.now(), tenant, c.own, false)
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
	return c.take(now, tenant, c.own, true)
}

// Submitted ends the reservation of a tenant's challenge of that age.
func (c *Controller) Submitted(tenant string, age time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reserved.submitted(c.now(), tenant, age)
}

// Work takes room on the cores alone, for a request that leads to no check.
func (c *Controller) Work(tenant string) Refusal {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.take(c.now(), tenant, c.own[1:], false)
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

// Place is the second step: it takes room on the picked verifiers. priority says that the tenant asks little of one that
// is in demand, which should then shed its passes last.
func Place[V Verifier](c *Controller, tenant string, picked []V) (priority bool, r Refusal) {
	limiters := make([]*limiter, 0, 8)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, verifier := range picked {
		limiters = append(limiters, c.limiterOf(verifier))
	}
	now := c.now()
	if r = c.take(now, tenant, limiters, false); !r.Refused() {
		c.reserved.issued(now, tenant)
	}
	busiest := -1.0
	for _, l := range limiters {
		if l.demand > busiest {
			busiest, priority = l.demand, l.modest(l.account(tenant))
		}
	}
	return priority, r
}

// HasRoom reports whether Place would find room on a verifier.
func (c *Controller) HasRoom(tenant string, verifier Verifier) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.verifiers[verifier]
	return l == nil || l.level == 0 || !c.refusalOf(c.now(), tenant, []*limiter{l}, false).Refused()
}

func (c *Controller) limiterOf(verifier Verifier) *limiter {
	l := c.verifiers[verifier]
	if l == nil {
		l = newLimiter(VerifiersBusy, newVerifierLoad(c.now(), verifier).allowance)
		c.verifiers[verifier] = l
	}
	return l
}

// A Load is what a controller knows of one kind of resource.
type Load struct {
	// Wait is how long work takes, and Floor the part of that which is no queue.
	Wait, Floor time.Duration
	// Budget is in asks a second, or 0 if there is no limit.
	Budget float64
	// Pressure is how near the resource is to being limited, where 1 is limited.
	Pressure float64
}

// Load returns the load on the resource that has that cause. Of the verifiers, it is the one under most pressure.
func (c *Controller) Load(resource Cause) (most Load) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range slices.AppendSeq(slices.Clone(c.own), maps.Values(c.verifiers)) {
		if l.cause != resource {
			continue
		}
		l.update(c.now(), &c.reserved)
		const mostUnlimited = 0.95
		a := l.allowed
		load := Load{a.Delay + a.Queue, a.Delay, a.Rate, min(a.Queue.Seconds()/credit.Tolerance.Seconds(), mostUnlimited)}
		if a.Rate > 0 || l.stalled() {
			load.Pressure = 1
		}
		if load.Pressure >= most.Pressure {
			most = load
		}
	}
	return most
}

func (c *Controller) refusalOf(now time.Duration, tenant string, limiters []*limiter, overdraw bool) (r Refusal) {
	for _, l := range limiters {
		l.update(now, &c.reserved)
		a := l.account(tenant)
		if l.ceiling > 0 {
			a.reserved = c.reserved.of(tenant)
		}
		if cause := l.refuses(now, a, overdraw); cause != "" && !r.Refused() {
			r = refuse(cause, 0)
		}
	}
	return r
}

// take takes room on all the limiters, or on none.
func (c *Controller) take(now time.Duration, tenant string, limiters []*limiter, overdraw bool) Refusal {
	r := c.refusalOf(now, tenant, limiters, overdraw)
	for _, l := range limiters {
		a := l.account(tenant)
		if a.asked++; !r.Refused() {
			l.take(now, a)
		}
	}
	return r
}
