// Package admit decides which requests for a challenge a coordinator takes on.
//
// Each thing that can be overloaded has a limiter: every verifier, and the
// ledger. A limiter stays open until its
// load reading passes a target. Then it sets a budget of challenges a second,
// steers that to hold the reading at the target, and divides it max-min fairly
// between tenants. Coordinators share nothing, but all see a verifier's one
// reading, so their budgets move together.
package admit

import (
	"math/rand/v2"
	"sync"
	"time"

	"regioncheck/internal/protocol/beat"
)

// Cause says why a request was refused.
type Cause uint8

// The causes of a refusal.
const (
	SubjectLimit    Cause = iota + 1 // the subject asks too often
	CoordinatorBusy                  // the coordinator or the ledger is full
	VerifiersBusy                    // a verifier that it needs is full
)

// Refusal is the answer to a request. The zero value admits it.
type Refusal struct {
	Cause      Cause
	RetryAfter time.Duration // whole seconds, spread so that retries do not come together
}

// Refused reports whether the request must be answered with retry-later.
func (r Refusal) Refused() bool { return r.Cause != 0 }

// retrySpread is how many different waits are handed out, a second apart.
const retrySpread = 5

// Verifier is a verifier's last word on its load. A *roster.Member is one.
type Verifier interface {
	Status() (status beat.Status, up bool)
}

// Config holds a gate's optional settings.
type Config struct {
	// Pressure is the load on the ledger, where 1 is all
	// that it can take. It is called about ten times a second, and must not block.
	Pressure func() float64
}

// Gate admits or refuses requests. It is safe for concurrent use.
type Gate struct {
	now      func() time.Duration
	pressure func() float64

	mu        sync.Mutex
	subjects  *subjects
	own       *limiter
	verifiers map[Verifier]*verifierLimiter
}

// New returns a gate with every limiter open.
func New(cfg Config) *Gate {
	if cfg.Pressure == nil {
		cfg.Pressure = func() float64 { return 0 }
	}
	start := time.Now()
	return &Gate{
		now:       func() time.Duration { return time.Since(start) },
		pressure:  cfg.Pressure,
		subjects:  newSubjects(),
		own:       newLimiter(ownFloor),
		verifiers: map[Verifier]*verifierLimiter{},
	}
}

// Admit is the first step, before verifiers are picked. It holds the subject to
// subjectRate requests a second, and guards the ledger.
func (g *Gate) Admit(tenant, subject string, subjectRate float64) Refusal {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.now()
	// The subject comes first, so that one in a loop spends nothing of its tenant's share.
	if wait := g.subjects.take(now, tenant, subject, subjectRate); wait > 0 {
		return Refuse(SubjectLimit, wait)
	}
	if g.own.due(now) {
		g.own.steer(now, g.pressure(), false)
	}
	s := g.own.share(tenant)
	s.asked++
	if !g.own.hasRoom(now, s) {
		return Refuse(CoordinatorBusy, 0)
	}
	g.own.take(now, s)
	return Refusal{}
}

// Place is the second step: it takes room on all the picked verifiers, or on
// none. priority says that the tenant is well under its share on the busiest of
// them, which should then shed its passes last.
func Place[V Verifier](g *Gate, tenant string, picked []V) (priority bool, r Refusal) {
	limiters, shares := make([]*verifierLimiter, 0, 8), make([]*share, 0, 8)
	var busiest *verifierLimiter
	full := false
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.now()
	for _, verifier := range picked {
		v := g.limiterOf(verifier)
		s := v.shareAt(now, tenant)
		s.asked++
		full = full || !v.hasRoom(now, s)
		if busiest == nil || v.load > busiest.load {
			busiest, priority = v, v.modest(s)
		}
		limiters, shares = append(limiters, v), append(shares, s)
	}
	if full {
		return false, Refuse(VerifiersBusy, 0)
	}
	for i, v := range limiters {
		v.take(now, shares[i])
	}
	return priority, Refusal{}
}

func (g *Gate) limiterOf(verifier Verifier) *verifierLimiter {
	v := g.verifiers[verifier]
	if v == nil {
		v = &verifierLimiter{limiter: newLimiter(verifierFloor), verifier: verifier}
		g.verifiers[verifier] = v
	}
	return v
}

// Refuse returns a refusal whose wait is over atLeast.
func Refuse(cause Cause, atLeast time.Duration) Refusal {
	return Refusal{cause, atLeast.Truncate(time.Second) + time.Duration(1+rand.IntN(retrySpread))*time.Second}
}

// A verifierLimiter is a limiter that reads its load from a verifier's beats.
type verifierLimiter struct {
	*limiter
	verifier Verifier
	last     beat.Status
}

// shareAt returns the tenant's share, after steering the limiter if that is due.
func (v *verifierLimiter) shareAt(now time.Duration, tenant string) *share {
	if v.due(now) {
		status, _ := v.verifier.Status()
		load := min(status.Busy, 1)
		// Busy cannot pass 1. The refusals say how far beyond it the load is.
		if status.Run == v.last.Run && status.Refused > v.last.Refused && status.Exchanges > v.last.Exchanges {
			load *= 1 + float64(status.Refused-v.last.Refused)/float64(status.Exchanges-v.last.Exchanges)
		}
		v.last = status
		v.steer(now, load, load > 1)
	}
	return v.share(tenant)
}
