package pick

import (
	"math"

	"github.com/golang/geo/r3"

	"regioncheck/api"
)

// mostMisses is how many threats may prove past helping before the proof is left as it is.
const mostMisses = 2

// claims is a set of one prover's threats, with a bit for each.
type claims uint64

// threat is a point of the border that some disc must rule out.
type threat struct {
	at    r3.Vector
	km    float64 // from the prover
	claim claims  // its own bit

	best, second float64 // the two highest tolerances in the set
	bestKm       float64 // from the prover to the verifier with the best
}

// untouched is the tolerance of a threat that no disc has come near to ruling out.
const untouched = -2

// hold records the tolerance of a new member of the set, km from the prover.
func (t *threat) hold(tolerance, km float64, newMetro bool) {
	t.second = max(t.second, min(t.best, tolerance))
	raised := t.bestWith(tolerance, km, newMetro)
	if tolerance > t.best {
		t.bestKm = km
	}
	t.best = raised
}

// bestWith is what best would become. Reports vary independently, in their noise and, between
// metros, in their routes. So the better of two nearly equal discs is on average better than either.
func (t *threat) bestWith(tolerance, km float64, newMetro bool) float64 {
	best := max(t.best, tolerance)
	if t.best >= certain {
		return best
	}
	spread := noiseKm * (1.0 / accessKm)
	if newMetro {
		spread += (km + t.bestKm) * (routeSpread / accessKm)
	}
	overlap := max(0, spread-math.Abs(t.best-tolerance))
	return best + overlap*overlap*overlap/(6*spread*spread)
}

func (t *threat) held(spare bool) float64 {
	if spare {
		return t.second
	}
	return t.best
}

// tolerance rates the disc of v, which is km from the prover, against t.
func (d *draft) tolerance(v *member, km float64, t *threat) float64 {
	return tolerance(apart(v.at, t.at)-d.reach*km-v.errorKm, km)
}

// weakest returns the threat that the set rules out least, or nil. It passes over those to skip.
func (d *draft) weakest(spare bool, skip claims) *threat {
	var weakest *threat
	least := math.Inf(1)
	for i := range d.threats {
		// Among untouched threats the nearest comes first.
		t := &d.threats[i]
		if held := t.held(spare) + 1e-6*t.km; held < least && skip&t.claim == 0 {
			weakest, least = t, held
		}
	}
	return weakest
}

// prove adds verifiers for as long as each makes a confirmation enough likelier to pay for itself.
// It reports whether it stopped because the other seats may be needed to surround the centre.
func (d *draft) prove() (cramped bool) {
	spare := d.policy.SurvivesLiar()
	var settled claims // no verifier outside the set helps these enough
	for misses := 0; misses < mostMisses && len(d.chosen) < api.MaxVerifiers; {
		t := d.weakest(spare, settled)
		if t == nil || !d.worthTrying(t.held(spare)) {
			break
		}
		w := d.proofWish(t, spare)
		v := d.search(&w)
		switch {
		case v == nil:
			misses++
			settled |= t.claim
			d.ceiling = min(d.ceiling, t.held(spare))
		case !d.leavesRoom(v):
			return true
		default:
			d.add(v)
			if !spare {
				d.ceiling = min(d.ceiling, t.best+headroom)
			}
		}
	}
	return false
}

// worthTrying reports whether to look for a verifier to raise a threat from this tolerance. The
// first seats will be filled in any case, so slower links and max_km_outside may claim them; more
// are taken only for a proof on fibre.
func (d *draft) worthTrying(held float64) bool {
	return held < d.ceiling+headroom && (len(d.chosen) < d.size()-2 || held < certain && d.ceiling >= hopeless)
}

// addAnchor adds the verifier whose disc is likeliest to lie wholly inside the region.
func (d *draft) addAnchor() {
	cost := func(v *member) float64 {
		if v.depthKm == 0 {
			return math.Inf(1)
		}
		km := apart(v.at, d.prover)
		return -worth(tolerance(v.depthKm-d.reach*km-v.errorKm, km))
	}
	var anchor *member
	least := math.Inf(1)
	for i := range d.metros {
		if m := &d.metros[i]; m.depthKm > 0 {
			if v, total := d.cheapest(m, least, cost); v != nil {
				anchor, least = v, total
			}
		}
	}
	if anchor != nil {
		d.add(anchor)
	}
}
