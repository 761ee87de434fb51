package admit

import (
	"math"
	"slices"
	"time"
)

const (
	// step is how often a limiter is steered.
	step = 100 * time.Millisecond
	// target is the load that a closed limiter holds.
	target = 0.95
	// gain is the share of the error that one step corrects. A reading is up to
	// three steps old, so correcting more would overshoot.
	gain = 0.3
	// deepestCut bounds the fall as a limiter closes, as gain does afterwards.
	deepestCut = 1 - gain
	// leastLoad stands in for the reading of an empty queue.
	leastLoad = 0.01
	// A step may raise the budget by firstRise, and by riseGrowth more for each
	// step since the load was last over the target. A queue reads as empty right
	// up to its capacity, so a low reading alone is no reason to leap.
	firstRise  = 0.02
	riseGrowth = 0.01
	// A reading below roomy lets the budget leap back to a little over the mean
	// rate of the last usualSpan, so that a passing fault is soon forgotten.
	roomy     = 0.7
	usualSpan = 3 * time.Second
	// calmSteps is how long the budget must exceed what is used before the limiter opens.
	calmSteps = 10
	// burst is how far ahead of its rate a tenant may run, and minBurst the
	// least that this is in requests.
	burst    = 30 * time.Millisecond
	minBurst = 8
	// The floors are budgets, in challenges a second, below which a high
	// reading cannot be this coordinator's doing.
	verifierFloor = 100
	ownFloor      = 500
)

// A limiter limits the challenges that one coordinator puts on one resource.
type limiter struct {
	floor   float64
	steered time.Duration
	load    float64 // the last reading
	shares  map[string]*share

	budget float64 // challenges a second for all tenants; 0 while open
	level  float64 // challenges a second for any one tenant
	mean   float64 // the tenants' mean demand
	taken  int     // since it was last steered
	rate   float64 // taken a second, smoothed
	usual  float64 // the same, smoothed over usualSpan
	rises  int     // steps since the load was over the target
	calm   int     // steps in a row with budget to spare
}

// A share is one tenant's use of a limiter.
type share struct {
	asked  int           // since the limiter was last steered
	demand float64       // asked a second, smoothed
	paid   time.Duration // when what it has taken is paid for at the limiter's level
}

func newLimiter(floor float64) *limiter {
	return &limiter{floor: floor, shares: map[string]*share{}}
}

func (v *limiter) share(tenant string) *share {
	s := v.shares[tenant]
	if s == nil {
		s = &share{}
		v.shares[tenant] = s
	}
	return s
}

func (v *limiter) cost() time.Duration { return time.Duration(float64(time.Second) / v.level) }

func (v *limiter) hasRoom(now time.Duration, s *share) bool {
	return v.budget == 0 || s.paid-now < max(burst, minBurst*v.cost())
}

func (v *limiter) take(now time.Duration, s *share) {
	v.taken++
	if v.budget > 0 {
		s.paid = max(s.paid, now) + v.cost()
	}
}

// modest reports whether a tenant asks for less than both the mean and its limit.
func (v *limiter) modest(s *share) bool {
	return s.demand < v.mean/2 || v.budget > 0 && len(v.shares) > 1 && s.demand < min(v.mean, v.level/2)
}

// due reports whether it is time to steer. Requests drive the steering, so an
// unused limiter costs nothing.
func (v *limiter) due(now time.Duration) bool { return now-v.steered >= step }

// steer sets the budget from a reading of the load, and divides it. One high
// reading may be a hiccup, so unless it is sure, it takes two to close the limiter.
func (v *limiter) steer(now time.Duration, load float64, sure bool) {
	elapsed := now - v.steered
	weight := 1 - math.Exp2(-float64(elapsed)/float64(step))
	smooth := func(mean *float64, count *int) {
		*mean += weight * (float64(*count)/elapsed.Seconds() - *mean)
		*count = 0
	}
	smooth(&v.rate, &v.taken)
	v.usual += (1 - math.Exp2(-float64(elapsed)/float64(usualSpan))) * (v.rate - v.usual)
	demands, total := make([]float64, 0, len(v.shares)), 0.0
	for tenant, s := range v.shares {
		if smooth(&s.demand, &s.asked); s.demand < 0.01 {
			delete(v.shares, tenant)
			continue
		}
		demands, total = append(demands, s.demand), total+s.demand
	}
	sure = sure || v.load > target
	v.steered, v.load, v.mean = now, load, total/float64(max(1, len(demands)))
	if elapsed > calmSteps*step {
		v.budget = 0 // what it knew is stale
		return
	}
	if v.setBudget(load, sure); v.budget > 0 {
		v.level = waterLevel(demands, v.budget)
	}
}

func (v *limiter) setBudget(load float64, sure bool) {
	// The smoothed rate is about as old as the reading, so together they give the rate that fits.
	// Cutting the budget itself would cut again for every reading that predates the last cut.
	fits := v.rate * target / max(load, leastLoad)
	switch {
	case v.budget == 0 && (load <= target || !sure):
		return
	case v.budget == 0:
		v.budget, v.rises, v.calm = max(fits, deepestCut*v.rate), 0, 0
	case load > target:
		// Cut from what is really used, or the cut would change nothing.
		v.budget = min(v.budget, 1.1*v.rate)
		v.budget += gain * min(0, fits-v.budget)
		v.rises, v.calm = 0, 0
	default:
		// A little room is mostly a machine's lucky moment, so the budget is slow to follow it.
		eagerness := min(1, (target-load)/(target-roomy))
		v.budget += min(eagerness*gain*(fits-v.budget), v.budget*(firstRise+riseGrowth*float64(v.rises)))
		if load < roomy {
			v.budget = max(v.budget, 1.1*v.usual)
		}
		v.rises++
		if v.calm++; v.budget < 1.25*v.rate {
			v.calm = 0
		}
		if v.calm >= calmSteps {
			v.budget = 0
			return
		}
	}
	v.budget = max(v.budget, v.floor)
}

// waterLevel returns the limit for each tenant that divides budget max-min
// fairly: those who ask for less get all of it, and the rest share equally.
func waterLevel(demands []float64, budget float64) float64 {
	slices.Sort(demands)
	for i, demand := range demands {
		if left := float64(len(demands) - i); left == 1 || demand*left >= budget {
			return budget / left
		}
		budget -= demand
	}
	return budget
}
