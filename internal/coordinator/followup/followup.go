// Package followup picks the verifiers that may prove a prover to be outside a region, after a check by those around
// the region has failed.
//
// REJECTED takes verifiers near the prover. So a follow-up asks those in the metros that best explain the round trips so
// far, and more of those beside any that came near a proof. All of it is an estimate: the judge uses none of it.
package followup

import (
	"cmp"
	"math"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

const (
	// slowestStretch is how many times as long as straight fibre an ordinary route can be.
	slowestStretch = 2.5
	// metroLuck is the least share of a round trip that the route to another metro as far away can take.
	metroLuck = 0.7
	// A disc strays from its estimate by this share of its radius, and by strayKm more.
	strayShare, strayKm = 0.1, 30
	// lieMisfit is the price of explaining the discs by a lie.
	lieMisfit = 10
	// leadSize is how many verifiers are asked in the metro that came nearest to a proof.
	leadSize = 4
	// opinionSize is how many are asked whether one of them was right to leave the site out.
	opinionSize = 4
	// slowestDelayKm is what the slowest ordinary access link adds to a disc.
	slowestDelayKm = 500
)

// Verifier is a member of the fleet.
type Verifier struct {
	Metro    string
	Position geo.Point
}

// Disc is a valid report of an earlier check.
type Disc struct {
	Verifier
	RadiusKm float64
}

// Picker picks for one region from one fleet. It is safe for concurrent use.
type Picker struct {
	fleet []Verifier
	// clearKm is each verifier's distance from the region, and 0 inside it. A smaller disc is wholly outside.
	clearKm []float64
}

// New prepares to pick from fleet for r.
func New(r *region.Region, fleet []Verifier) *Picker {
	p := &Picker{fleet: fleet, clearKm: make([]float64, len(fleet))}
	for i, v := range fleet {
		if !r.Contains(v.Position) {
			_, p.clearKm[i] = r.NearestBorder(v.Position)
		}
	}
	return p
}

// option is a verifier that could be picked.
type option struct {
	index int
	metro string
	// asked says that it has given a disc, and metroAsked that a verifier of its metro has.
	asked, metroAsked bool
	// hopeful says that its disc may be wholly outside.
	hopeful bool
	// reachKm is how far its disc is expected to reach into the region, and misfit how badly a prover beside it would
	// explain the discs.
	reachKm, misfit float64
}

// Pick returns the indexes in the fleet of the verifiers to ask next, the likeliest to be near the prover first. The
// discs are those of a failed check and of its follow-ups so far. It returns none if no usable verifier that has not been
// asked can give a disc wholly outside, or back the only one that leaves out the site where the prover is said to be.
func (p *Picker) Pick(site geo.Circle, discs []Disc, usable func(i int) bool) []int {
	// With one disc for each verifier, a lie is only one of them. If it is the smallest, it would outweigh all the rest.
	discs = slices.SortedStableFunc(slices.Values(discs), func(a, b Disc) int { return cmp.Compare(a.RadiusKm, b.RadiusKm) })
	seen := map[Verifier]bool{}
	discs = slices.DeleteFunc(discs, func(d Disc) (again bool) {
		again, seen[d.Verifier] = seen[d.Verifier], true
		return again
	})
	var known, unknown []option
	promising := false
	for i := range p.fleet {
		if p.clearKm[i] == 0 || len(discs) == 0 || !usable(i) {
			continue
		}
		o := p.rate(i, discs)
		if promising = promising || o.hopeful && !o.asked; o.metroAsked {
			known = append(known, o)
		} else {
			unknown = append(unknown, o)
		}
	}
	set := p.secondOpinion(site, discs, usable)
	if !promising {
		return set
	}
	byReach := func(a, b option) int { return cmp.Compare(a.reachKm, b.reachKm) }
	slices.SortStableFunc(known, byReach)
	// A prover far from any metro is proven outside by a verifier behind it, as seen from the region.
	behind := slices.SortedStableFunc(slices.Values(unknown), byReach)
	slices.SortStableFunc(unknown, func(a, b option) int { return cmp.Compare(a.misfit, b.misfit) })

	inMetro := map[string]int{}
	take := func(from []option, onlyHopeful bool, perMetro, most int) {
		for _, o := range from {
			if most > 0 && len(set) < api.MaxVerifiers && (o.hopeful || !onlyHopeful) && inMetro[o.metro] < perMetro && !slices.Contains(set, o.index) {
				set, most = append(set, o.index), most-1
				inMetro[o.metro]++
			}
		}
	}
	take(known, true, leadSize, leadSize)
	take(unknown, true, 2, 2)
	take(behind, true, 1, 1)
	take(unknown, true, 1, 2)
	// The area must stay outside without the best disc, and those that reach into the region may overlap only outside it.
	take(known, false, 1, 2)
	take(unknown, true, 1, api.MaxVerifiers)
	take(known, false, api.MaxVerifiers, api.MaxVerifiers)
	return set
}

// LeavesOut reports whether the disc has no point in common with the circle.
func (d Disc) LeavesOut(c geo.Circle) bool {
	return geo.DistanceKm(d.Position, c.Centre) > d.RadiusKm+c.RadiusKm
}

// secondOpinion returns the one verifier that left the site out, and those nearest to it, unless all of them have been asked.
func (p *Picker) secondOpinion(site geo.Circle, discs []Disc, usable func(i int) bool) (set []int) {
	first := slices.IndexFunc(discs, func(d Disc) bool { return d.LeavesOut(site) })
	if first < 0 || slices.ContainsFunc(discs, func(d Disc) bool { return d.Verifier != discs[first].Verifier && d.LeavesOut(site) }) {
		return nil
	}
	kms := make([]float64, len(p.fleet))
	for i, v := range p.fleet {
		if kms[i] = geo.DistanceKm(v.Position, discs[first].Position); usable(i) {
			set = append(set, i)
		}
	}
	slices.SortStableFunc(set, func(a, b int) int { return cmp.Compare(kms[a], kms[b]) })
	set = set[:min(len(set), opinionSize)]
	for _, i := range set {
		if !slices.ContainsFunc(discs, func(d Disc) bool { return d.Verifier == p.fleet[i] }) {
			return set
		}
	}
	return nil
}

// rate needs the smallest disc to come first.
func (p *Picker) rate(i int, discs []Disc) option {
	v := p.fleet[i]
	o := option{index: i, metro: v.Metro}
	radiusKm := math.Inf(1)
	// Its disc is at least as large as each of the others says. One of them may be a lie, so the second largest is taken.
	var least [2]float64
	kms := make([]float64, len(discs))
	for j, d := range discs {
		kms[j] = geo.DistanceKm(v.Position, d.Position)
		luck := metroLuck
		if d.Metro == v.Metro {
			luck, o.metroAsked = 1, true
			if d.Position == v.Position {
				radiusKm, o.asked = d.RadiusKm, true
			} else if !o.asked {
				radiusKm = min(radiusKm, d.RadiusKm)
			}
		}
		bound := max(kms[j]-d.RadiusKm, luck*d.RadiusKm-slowestStretch*kms[j])
		least = [2]float64{max(least[0], bound), max(least[1], min(least[0], bound))}
	}
	o.hopeful, o.reachKm, o.misfit = least[1] < p.clearKm[i], radiusKm-p.clearKm[i], misfit(kms, discs)
	if len(discs) > 1 {
		o.misfit = min(o.misfit, lieMisfit+misfit(kms[1:], discs[1:]))
	}
	if o.asked {
		o.hopeful = o.reachKm < 0
	} else if !o.metroAsked {
		o.reachKm = least[1] - p.clearKm[i]
	}
	return o
}

// misfit is the weighted sum of squares that is left once the discs' radii are fitted, as a stretch and a delay, to a
// prover's distances from their centres.
func misfit(kms []float64, discs []Disc) float64 {
	var w, x, y, xx, xy, yy float64
	for j, d := range discs {
		stray := strayShare*d.RadiusKm + strayKm
		weight := 1 / (stray * stray)
		w, x, y = w+weight, x+weight*kms[j], y+weight*d.RadiusKm
		xx, xy, yy = xx+weight*kms[j]*kms[j], xy+weight*kms[j]*d.RadiusKm, yy+weight*d.RadiusKm*d.RadiusKm
	}
	least := math.Inf(1)
	for stretch := 1.0; stretch <= slowestStretch; stretch += 0.125 {
		delayKm := min(max((y-stretch*x)/w, 0), slowestDelayKm)
		least = min(least, yy-2*stretch*xy+stretch*stretch*xx-2*delayKm*(y-stretch*x)+delayKm*delayKm*w)
	}
	return least
}

// Suffix ends the context of a follow-up.
const Suffix = "/follow-up"
