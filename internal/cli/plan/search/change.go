package search

import (
	"math"
	"math/rand/v2"
	"slices"

	"regioncheck/internal/geo/approx"
)

// change removes some verifiers and then adds others.
type change struct {
	remove, add []int32 // sites
	// gain is the rise in the score, less the price of the verifiers that the fleet grows by.
	gain float64
}

// terms are what a change is judged by.
type terms struct {
	price  float64 // of a verifier
	metros int     // the most allowed
}

func (f *fleet) net(t terms) float64 { return f.score() - t.price*float64(len(f.members)) }

// apply makes a change if it is still possible and gains more than least.
func (f *fleet) apply(c change, t terms, least float64) bool {
	start, before := f.save(), f.net(t)
	ok := f.remove(c.remove)
	for i := 0; ok && i < len(c.add); i++ {
		v := Verifier{Site: c.add[i]}
		if v.Metro, ok = f.placeFor(v.Site, t.metros); ok {
			f.add(v)
		}
	}
	if ok = ok && f.net(t)-before > least; !ok {
		f.restore(start)
	}
	f.commit()
	return ok
}

// attempt describes a change to try: verifiers to remove, and then up to most to add.
type attempt struct {
	remove []int32
	// first are the sites to choose the first from. If there are none, it is chosen like the others.
	first []int32
	// around is where the others are looked for, unless that is at the first.
	around   *approx.Vec
	most     int
	mustGrow bool
}

// looks is how many sites are compared for each verifier that an attempt adds.
const looks = 14

// try returns the best change that it finds for an attempt, and leaves the fleet as it was.
func (f *fleet) try(a attempt, t terms, rng *rand.Rand) change {
	start, before := f.save(), f.net(t)
	defer f.restore(start)
	best := change{remove: a.remove, gain: math.Inf(-1)}
	if !f.remove(a.remove) {
		return best
	}
	if !a.mustGrow {
		best.gain = f.net(t) - before
	}
	var added, nearby []int32
	for len(added) < min(a.most, len(best.add)+3) { // a proof may take a few before it pays
		candidates := a.first
		if len(added) > 0 || len(candidates) == 0 {
			if nearby == nil {
				nearby = f.within(*a.around, f.MetroKm)
			}
			rng.Shuffle(len(nearby), func(i, j int) { nearby[i], nearby[j] = nearby[j], nearby[i] })
			candidates = nearby
		}
		v, found := f.bestOf(candidates, t)
		if !found {
			break
		}
		f.add(v)
		if added = append(added, v.Site); a.around == nil {
			a.around = &f.sites[v.Site].at
		}
		if gain := f.net(t) - before; gain > best.gain {
			best.add, best.gain = slices.Clone(added), gain
		}
	}
	return best
}

// bestOf returns the best verifier at the first few of the sites that can have one.
func (f *fleet) bestOf(sites []int32, t terms) (best Verifier, found bool) {
	most, left, surrounds := math.Inf(-1), looks, f.surrounds()
	for _, site := range sites {
		if metro, ok := f.placeFor(site, t.metros); ok {
			if rise := f.rise(site, surrounds); rise > most {
				best, most = Verifier{site, metro}, rise
			}
			if left--; left == 0 {
				break
			}
		}
	}
	return best, left < looks
}

// within returns the sites within a distance of a place.
func (m *model) within(at approx.Vec, km float64) []int32 {
	sites := []int32{}
	for i := range m.sites {
		if at.Km(m.sites[i].at) <= float32(km) {
			sites = append(sites, int32(i))
		}
	}
	return sites
}

// mostInMetro is the most verifiers that one attempt adds.
const mostInMetro = 16

// drawOpening looks for a new metro near a prover that needs one, or now and then anywhere.
func (f *fleet) drawOpening(rng *rand.Rand) attempt {
	sites := f.within(f.drawNeed(rng), f.MetroKm*math.Pow(8, 1.5*rng.Float64()*rng.Float64()-0.5))
	if len(sites) == 0 || rng.IntN(8) == 0 {
		sites = f.within(approx.Vec{}, math.Inf(1))
	}
	rng.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	return attempt{first: sites, most: mostInMetro, mustGrow: true}
}

// drawNeed returns the place of a prover, drawn by what the score lacks for it.
func (f *fleet) drawNeed(rng *rand.Rand) (at approx.Vec) {
	var total float64
	for r, provers := range f.regions {
		weight := f.Regions[r].Weight
		if f.shares[r] < f.Floor {
			weight += underFloor / float64(len(f.regions))
		}
		for i := provers.from; i < provers.to; i++ {
			p, now := &f.provers[i], &f.each[i]
			need := weight * float64(p.weight*(1-f.value(now.slack, now.lacking)))
			if total += need; rng.Float64()*total < need {
				at = p.at
			}
		}
	}
	return at
}

// drawRepair changes the metro of a verifier drawn at random. The fleet must have one.
func (f *fleet) drawRepair(rng *rand.Rand) attempt {
	v := f.members[rng.IntN(len(f.members))]
	at := f.sites[v.Site].at
	members := func(leaves func(w Verifier) bool) (sites []int32) {
		for _, w := range f.members {
			if w.Metro == v.Metro && !f.Sites[w.Site].Kept && leaves(w) {
				sites = append(sites, w.Site)
			}
		}
		return sites
	}
	switch kind := rng.IntN(20); {
	case kind < 3: // one more
		return attempt{around: &at, most: 2}
	case kind < 11: // another site for one or two
		gone := members(func(w Verifier) bool { return w == v || rng.IntN(12) == 0 })
		return attempt{remove: gone, around: &at, most: len(gone) + 1}
	case kind < 19: // the metro shifts, to take in a site
		nearby := f.within(at, f.MetroKm*(0.2+0.6*rng.Float64()))
		site := nearby[rng.IntN(len(nearby))]
		gone := members(func(w Verifier) bool {
			km := float64(f.sites[w.Site].at.Km(f.sites[site].at))
			return km > f.MetroKm-0.01 || km < f.ApartKm*1.003
		})
		return attempt{remove: gone, first: []int32{site}, around: &at, most: len(gone) + 2}
	default: // the metro starts afresh
		return attempt{remove: members(func(Verifier) bool { return true }), around: &at, most: mostInMetro}
	}
}
