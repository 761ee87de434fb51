// Package admit decides which asks a coordinator takes on. It touches no socket or clock.
//
// The ledger, the coordinator's cores and each verifier grant it a budget, or set no limit. A limiter divides each budget
// fairly between tenants. Challenges that are out count too, as work that is still to come.
package admit

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"regioncheck/internal/base/credit"
	"regioncheck/internal/base/meter"
	"regioncheck/internal/protocol/beat"
)

// Cause says why an ask was refused. It is also a label of metrics.
type Cause string

// The causes of a refusal.
const (
	SubjectLimit    Cause = "subject" // the subject asks too often
	CoordinatorBusy Cause = "cores"   // another coordinator may have room
	Backlog         Cause = "backlog" // its saves wait for the ledger, and the others' may not
	Stalled         Cause = "stalled" // the ledger or the cores serve nothing, perhaps only for this coordinator
	LedgerBusy      Cause = "ledger"
	VerifiersBusy   Cause = "verifiers"
)

// Refusal is the answer to an ask. The zero value admits it.
type Refusal struct {
	Cause      Cause
	RetryAfter time.Duration // whole seconds, spread so that retries do not come together
}

// Refused reports whether the ask must be answered with retry-later.
func (r Refusal) Refused() bool { return r.Cause != "" }

// renewEvery is how soon a grant from the leader takes effect.
const renewEvery = 25 * ms

// mostPressure is that of a resource which is not limited.
const mostPressure = 0.95

// retrySpread is how many different waits are handed out, a second apart.
const retrySpread = 5

// refuse returns a refusal whose wait is over atLeast.
func refuse(cause Cause, atLeast time.Duration) Refusal {
	return Refusal{cause, atLeast.Truncate(time.Second) + time.Duration(1+rand.IntN(retrySpread))*time.Second}
}

// Config holds what a controller reads. None of it may block.
type Config struct {
	// Now is the time since any fixed moment.
	Now           func() time.Duration
	Cores, Ledger func() meter.Reading
	// CheckCost is the work of a whole check, in the units of Cores.
	CheckCost float64
	// Leader may be nil. The coordinator then judges the ledger by itself.
	Leader Leader
	// RepeatRate is the most that Repeat allows one address in a second.
	RepeatRate float64
}

// Controller admits or refuses asks. It is safe for concurrent use.
type Controller struct {
	now func() time.Duration

	mu        sync.Mutex
	subjects  *subjects
	repeats   repeats
	out       *outstanding
	ledger    *queued
	own       []*limiter // the ledger and the cores
	verifiers map[Verifier]*limiter
	lags      lags
}

// New returns a controller with every limiter open.
func New(cfg Config) *Controller {
	out := &outstanding{tabs: map[string]*tab{}}
	ledger := &queued{read: cfg.Ledger, leader: cfg.Leader, bank: credit.NewBank(credit.Ledger), out: out}
	cores := &queued{read: cfg.Cores, bank: credit.NewBank(credit.Cores), out: out}
	cores.bank.CheckCost = cfg.CheckCost
	own := []*limiter{newLimiter(LedgerBusy, ledger, renewEvery), newLimiter(CoordinatorBusy, cores, renewEvery)}
	own[0].prompt, own[1].prompt = out.prompt, out.prompt
	return &Controller{
		now: cfg.Now, repeats: repeats{most: cfg.RepeatRate, level: cfg.RepeatRate}, subjects: newSubjects(), verifiers: map[Verifier]*limiter{},
		own: own, out: out, ledger: ledger,
	}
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

// Submitted notes how long after its ask a tenant's check was first submitted.
func (c *Controller) Submitted(tenant string, lag time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	c.out.submitted(now, tenant, lag, 1)
	c.own[0].update(now, c.lags.felt())       // The leader must hear of these saves, even if nobody asks here.
	if !c.own[0].held() && !c.own[1].held() { // Checks that a pause or a queue has held up would slow its draining.
		c.lags.note(lag)
	}
}

// Resubmitted takes a submission back whose challenge, of that age, already had a verdict. It would hide one that is still out.
func (c *Controller) Resubmitted(tenant string, age time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.out.submitted(c.now(), tenant, age, -1)
}

// readsPerAsk is how many asks can be read and refused for the cost of one that is admitted.
const readsPerAsk = 8

// TurnedAway charges a tenant's share of the cores for an ask that was taken, and ended before Admit gave it room. Full
// would otherwise never refuse a flood of those, and the budget would be cut for the other tenants alone.
func (c *Controller) TurnedAway(tenant string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.own[1].account(tenant)
	a.turnedAway++
	if a.turnedAway%readsPerAsk == 0 {
		c.take(c.now(), tenant, c.own[1:], true)
	}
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
		c.out.issued(now, tenant)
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
	if l == nil || l.Budget == 0 {
		return true
	}
	now := c.now()
	l.update(now, c.lags.felt())
	return l.refuses(now, l.account(tenant), false) == ""
}

func (c *Controller) limiterOf(verifier Verifier) *limiter {
	l := c.verifiers[verifier]
	if l == nil {
		status, _ := verifier.Status()
		l = newLimiter(VerifiersBusy, &stated{verifier: verifier, last: status}, beat.Interval/2)
		l.grantedAt = c.now()
		c.verifiers[verifier] = l
	}
	return l
}

// A Load is what a controller knows of one kind of resource.
type Load struct {
	// Wait is the last reading, and Floor the part of it that is taken for delay.
	Wait, Floor time.Duration
	// Budget is in asks a second, or 0 if there is no limit.
	Budget float64
	// Pressure is how near the resource is to being limited, where 1 is limited.
	Pressure float64
	// The ledger and the cores also say which rule began the limit, and the work a second that they are known to serve.
	Rule     credit.Rule
	Capacity float64
}

// Load returns the load on the resource that has that cause. Of the verifiers, it is the one under most pressure.
func (c *Controller) Load(resource Cause) (most Load) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range slices.AppendSeq(slices.Clone(c.own), maps.Values(c.verifiers)) {
		if l.cause != resource {
			continue
		}
		l.update(c.now(), c.lags.felt())
		load := Load{l.Wait, min(l.Floor, l.Wait), l.Budget, min(l.pressure(), mostPressure), l.Rule, l.Capacity}
		if l.Budget > 0 || l.stalled {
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
		l.update(now, c.lags.felt())
		if cause := l.refuses(now, l.account(tenant), overdraw); cause != "" && !r.Refused() {
			r = refuse(c.blame(cause), 0)
		}
	}
	return r
}

// blame names what holds the saves up. Clients take the ledger's name for final, and try another coordinator for any other.
// Saves wait longer too when this coordinator's cores are full, or its own route is.
func (c *Controller) blame(cause Cause) Cause {
	cores := c.own[1]
	switch {
	case cause != LedgerBusy:
		return cause
	case cores.held() && (cores.stalled || cores.Budget > 0):
		return CoordinatorBusy
	case c.ledger.apart:
		return Backlog
	}
	return cause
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
