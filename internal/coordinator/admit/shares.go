package admit

import (
	"math"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/api"
	"regioncheck/internal/ledger/credit"
)

const (
	// A tenant may run burst ahead of its rate, and at least leastBurst asks.
	burst      = 30 * time.Millisecond
	leastBurst = 8
	// The asks of one batch are placed within batchSpan.
	batchSpan = 20 * time.Millisecond
	// A tenant's provers are slow if it has reserved more than its share of the ceiling for so long.
	slowAfter = 2 * time.Second
	// demandHalfLife is how soon a tenant's demand is forgotten.
	demandHalfLife = 100 * time.Millisecond
)

// An account is one tenant's use of a limiter.
type account struct {
	bucket   *rate.Limiter // nil while there is no limit
	asked    int           // since the last tally
	demand   float64       // asks a second
	reserved int           // its challenges that may yet be submitted
	// Until batchUntil, it may overdraw a shallow resource by a batch.
	batchUntil time.Duration
}

// shares divide a budget between tenants, max-min fairly.
type shares struct {
	accounts map[string]*account
	shallow  bool    // the resource turns a batch away, unless that has priority
	level    float64 // asks a second for any one tenant, or 0 for no limit
	ceiling  float64 // the same for one whose provers are slow
	demand   float64 // of all tenants
	taken    int     // in all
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

// rateOf is a tenant's limit in asks a second, or 0 for none.
func (s *shares) rateOf(a *account) float64 {
	if float64(a.reserved) > s.ceiling*slowAfter.Seconds() {
		return credit.Least(s.level, s.ceiling)
	}
	return s.level
}

// hasRoom reports whether the tenant is within its rate. If it may overdraw, it gets a second burst.
// A modest tenant's passes have priority, so a shallow resource takes one batch of them from a tenant that owes nothing.
func (s *shares) hasRoom(now time.Duration, a *account, overdraw bool) bool {
	limit := s.rateOf(a)
	if limit == 0 {
		a.bucket = nil
		return true
	}
	ahead := max(int(limit*burst.Seconds()), leastBurst)
	depth := ahead
	if a.demand < limit && !s.shallow { // A tenant that is under its share may ask in whole batches.
		depth = max(ahead, api.MaxBatch)
	}
	if a.bucket == nil {
		a.bucket = rate.NewLimiter(rate.Limit(limit), depth)
	} else if a.bucket.Limit() != rate.Limit(limit) || a.bucket.Burst() != depth {
		a.bucket.SetLimitAt(instant(now), rate.Limit(limit))
		a.bucket.SetBurstAt(instant(now), depth)
	}
	tokens := a.bucket.TokensAt(instant(now))
	if s.shallow && tokens >= float64(a.bucket.Burst()) && s.modest(a) {
		a.batchUntil = now + batchSpan
	}
	return tokens > 0 || overdraw && tokens > -float64(ahead) || now < a.batchUntil && tokens > -api.MaxBatch
}

func (s *shares) take(now time.Duration, a *account) {
	if s.taken++; a.bucket != nil {
		a.bucket.ReserveN(instant(now), 1)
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

// divide gives every tenant the same share of each rate.
func (s *shares) divide(budget, ceiling float64) {
	s.level, s.ceiling = 0, 0
	if budget == 0 && ceiling == 0 {
		return
	}
	demands := make([]float64, 0, len(s.accounts))
	for _, a := range s.accounts {
		demands = append(demands, a.demand)
	}
	s.level, s.ceiling = credit.FairShare(budget, demands), credit.FairShare(ceiling, demands)
}
