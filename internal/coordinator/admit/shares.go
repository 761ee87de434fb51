package admit

import (
	"cmp"
	"math"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/api"
	"regioncheck/internal/base/credit"
)

const (
	// A tenant may run burst ahead of its rate, and at least leastBurst asks.
	burst      = 30 * time.Millisecond
	leastBurst = 8
	// The asks of one batch are placed within batchSpan.
	batchSpan = 20 * time.Millisecond
	// demandHalfLife is how soon a tenant's demand is forgotten.
	demandHalfLife = 100 * time.Millisecond
)

// An account is one tenant's use of a limiter.
type account struct {
	bucket *rate.Limiter // nil while there is no limit
	asked  int           // since the last tally
	demand float64       // asks a second
	prompt bool          // Its checks come back at once.
	// turnedAway counts its asks that were read and not admitted.
	turnedAway int
	// Until batchUntil, it may overdraw a shallow resource by a batch.
	batchUntil time.Duration
}

// shares divide a budget between tenants, max-min fairly.
type shares struct {
	accounts    map[string]*account
	shallow     bool    // the resource turns a batch away, unless that has priority
	level       float64 // asks a second for any one tenant, or 0 for no limit
	promptLevel float64 // the same for a prompt tenant
	assured     float64 // and for a modest one, if it is more
	demand      float64 // of all tenants
	taken       int     // since its reader last cleared it
	spared      float64 // how many of those were over the level, and taken by prompt tenants
}

func instant(now time.Duration) time.Time { return time.Unix(0, int64(now)) }

func (s *shares) account(tenant string) *account {
	a := s.accounts[tenant]
	if a == nil {
		a = &account{}
		s.accounts[tenant] = a
	}
	return a
}

func (s *shares) levelOf(a *account) float64 {
	if a.prompt {
		return s.promptLevel
	}
	return s.level
}

func (s *shares) burst(a *account) int { return max(int(s.levelOf(a)*burst.Seconds()), leastBurst) }

// rateOf spares a modest tenant the cut that works off a queue. Its saves take their turns ahead of that queue.
func (s *shares) rateOf(a *account) float64 {
	if s.modest(a) {
		return max(s.levelOf(a), s.assured)
	}
	return s.levelOf(a)
}

// burstOf lets a tenant that is under its share ask in whole batches.
func (s *shares) burstOf(a *account) int {
	if a.demand < s.rateOf(a) && !s.shallow {
		return max(s.burst(a), api.MaxBatch)
	}
	return s.burst(a)
}

// hasRoom reports whether the tenant is within its rate. If it may overdraw, it gets a second burst.
// A modest tenant's passes have priority, so a shallow resource takes one batch of them from a tenant that owes nothing.
func (s *shares) hasRoom(now time.Duration, a *account, overdraw bool) bool {
	if s.levelOf(a) == 0 {
		return true
	}
	if a.bucket == nil {
		a.bucket = rate.NewLimiter(rate.Limit(s.rateOf(a)), s.burstOf(a))
		if s.shallow && a.demand > s.rateOf(a) && !s.modest(a) { // It has had its burst, which filled the resource.
			a.bucket.ReserveN(instant(now), a.bucket.Burst())
		}
	}
	tokens := a.bucket.TokensAt(instant(now))
	if s.shallow && tokens >= float64(a.bucket.Burst()) && s.modest(a) {
		a.batchUntil = now + batchSpan
	}
	return tokens > 0 || overdraw && tokens > -float64(s.burst(a)) || now < a.batchUntil && tokens > -api.MaxBatch
}

func (s *shares) take(now time.Duration, a *account) {
	if s.taken++; a.bucket != nil {
		a.bucket.ReserveN(instant(now), 1)
	}
	if rate := min(cmp.Or(s.promptLevel, a.demand), a.demand); a.prompt && s.level > 0 && rate > s.level {
		s.spared += 1 - s.level/rate
	}
}

// modest reports whether a tenant asks for less than half of what tenants do on average.
func (s *shares) modest(a *account) bool { return a.demand < s.demand/float64(2*len(s.accounts)) }

// owes reports whether the tenant would gain by being forgotten.
func (a *account) owes(now time.Duration) bool {
	return a.bucket != nil && a.bucket.TokensAt(instant(now)) < float64(a.bucket.Burst())
}

// tally brings the demands up to date.
func (s *shares) tally(now, elapsed time.Duration) {
	weight, total := 1-math.Exp2(-float64(elapsed)/float64(demandHalfLife)), 0.0
	for tenant, a := range s.accounts {
		a.demand += weight * (float64(a.asked)/elapsed.Seconds() - a.demand)
		if a.asked, total = 0, total+a.demand; a.demand < 0.01 && !a.owes(now) {
			delete(s.accounts, tenant)
		}
	}
	s.demand = total
}

// divide sets the tenants' rates, or lifts those whose budget is 0. Modest tenants share at least what is assured.
func (s *shares) divide(now time.Duration, g credit.Grant, prompt func(tenant string) bool) {
	if g.Budget == 0 && s.level == 0 {
		return
	}
	var all, modest []float64
	for tenant, a := range s.accounts {
		a.prompt = g.Prompt != g.Budget && prompt != nil && prompt(tenant)
		if all = append(all, a.demand); s.modest(a) {
			modest = append(modest, a.demand)
		}
	}
	s.level, s.assured = credit.Level(g.Budget, all), credit.Level(g.Assured, modest)
	all = all[:0]
	for _, a := range s.accounts {
		if a.prompt {
			all = append(all, a.demand)
		} else {
			all = append(all, min(a.demand, s.level))
		}
	}
	s.promptLevel = credit.Level(g.Prompt, all)
	for _, a := range s.accounts {
		if s.levelOf(a) == 0 {
			a.bucket = nil
		} else if a.bucket != nil {
			a.bucket.SetLimitAt(instant(now), rate.Limit(s.rateOf(a)))
			a.bucket.SetBurstAt(instant(now), s.burstOf(a))
		}
	}
}
