package pick

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/approx"
	"regioncheck/internal/geo/judge"
)

// route is a kind of link that a prover may have. A disc's radius is stretch times that of straight fibre, give or take
// spread of the distance, plus a delay that is the same for all the prover's discs.
type route struct {
	stretch, spread        float32
	delayKm, delaySpreadKm float32
}

// routes are fibre and a good backbone. On slower links a second look seldom helps.
var routes = []route{{1, 0.015, 14, 6}, {1.37, 0.12, 40, 15}}

const (
	// noiseKm is how far a radius strays for reasons other than its route.
	noiseKm = 1.5
	// luckKm is how far short an estimated proof may fall, and still be worth a second look.
	luckKm = 2
)

// fix is a prover's likeliest place and delay on a route.
type fix struct {
	route
	at     approx.Vec
	misfit float32 // less the logarithm of its likelihood, twice
}

// disc is a report as the picker sees it.
type disc struct {
	at       approx.Vec
	radiusKm float32 // without the position error
}

// Aim estimates from the reports of a check that was not confirmed where its prover is. It reports whether a second
// check, with that as its hint, stands a fair chance. The estimate is no evidence: a cheater can steer it at will.
func (p *Picker) Aim(reports []judge.Measurement, policy api.Policy, load Load) (hint geo.Point, promising bool) {
	if len(reports) < 3 {
		return hint, false
	}
	discs := make([]disc, len(reports))
	for i, m := range reports {
		discs[i] = disc{approx.Locate(m.Position), float32(judge.RadiusKm(m.RTT, p.speed, 0))}
	}
	best := fix{misfit: math.MaxFloat32}
	for _, r := range routes {
		if f := p.locate(discs, r); f.misfit < best.misfit {
			best = f
		}
	}
	d := p.drafts.Get().(*draft)
	defer p.drafts.Put(d)
	hint = best.at.Point()
	if best.misfit == math.MaxFloat32 || !p.region.Contains(hint) || d.choose(&hint, policy, load) != nil {
		return hint, false
	}
	return hint, d.mayConfirm(best)
}

// aimed is a result of Aim, and a digest of what it was given.
type aimed struct {
	digest    uint64
	hint      geo.Point
	promising bool
}

// Aim is p.Aim, and serves a repeat of the question once. A first look's verdict and the ask for its second come together,
// and both want it.
func (m *Memory) Aim(p *Picker, reports []judge.Measurement, policy api.Policy, load Load) (hint geo.Point, promising bool) {
	type step struct {
		digest uint64
		at     geo.Point
		rtt    time.Duration
	}
	digest := maphash.Comparable(m.seed, p.question(cell{}, policy))
	for _, r := range reports {
		digest = maphash.Comparable(m.seed, step{digest, r.Position, r.RTT})
	}
	slot := &m.aims[digest%aimSlots]
	if known := slot.Swap(nil); known != nil && known.digest == digest {
		return known.hint, known.promising
	}
	hint, promising = p.Aim(reports, policy, load)
	slot.Store(&aimed{digest, hint, promising})
	return hint, promising
}

// locate walks downhill from the nearest verifier, in ever smaller steps.
func (p *Picker) locate(discs []disc, r route) fix {
	nearest := slices.MinFunc(discs, func(a, b disc) int { return cmp.Compare(a.radiusKm, b.radiusKm) })
	best := p.fixAt(nearest.at, discs, r)
	ground := approx.GroundAt(nearest.at)
	const mostSteps, finestKm = 64, 0.3
	km := max(nearest.radiusKm-r.delayKm, 4) / r.stretch
	for range mostSteps {
		from := best.at
		for i := range 8 {
			if f := p.fixAt(ground.Step(from, i, km), discs, r); f.misfit < best.misfit {
				best = f
			}
		}
		if best.at == from {
			if km /= 2; km < finestKm {
				break
			}
		}
	}
	return best
}

// fixAt finds the delay that best explains the discs for a prover at a place, by weighted least squares.
func (p *Picker) fixAt(at approx.Vec, discs []disc, r route) fix {
	weights := 1 / (r.delaySpreadKm * r.delaySpreadKm)
	sum, squares, volume := weights*r.delayKm, weights*r.delayKm*r.delayKm, float64(1/weights)
	for _, d := range discs {
		km := at.Km(d.at)
		variance, excess := noiseKm*noiseKm+r.spread*km*r.spread*km, d.radiusKm-r.stretch*p.reach*km
		weights, sum, squares, volume = weights+1/variance, sum+excess/variance, squares+excess*excess/variance, volume*float64(variance)
	}
	r.delayKm = sum / weights
	return fix{r, at, squares - sum*r.delayKm + float32(math.Log(volume))}
}

// mayConfirm reports whether the set would confirm a prover with that link, given a little luck.
func (d *draft) mayConfirm(f fix) bool {
	for _, t := range d.threats {
		missing := d.needs.discs
		if t.anchor {
			missing = d.needs.anchors
		}
		for j := range d.chosen {
			p := &d.chosen[j]
			if radius := f.stretch*d.reach*p.km + f.delayKm + p.errorKm; t.slack(p.member, radius) > -luckKm {
				missing--
			}
		}
		if missing > 0 {
			return false
		}
	}
	return true
}
