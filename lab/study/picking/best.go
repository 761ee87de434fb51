package picking

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
)

// The whole fleet profits from whichever route happens to be straightest, and no picker can know
// that beforehand. The best eight is a fairer yardstick. It knows the map and where the provers
// are, rehearses on other draws of their links, and need not surround the centre. It shares no
// code with the picker.

const (
	// How many draws of one prover's links are rehearsed, and how many provers of a whole region.
	linkRehearsals, crowdRehearsals = 200, 3000
	// restarts is how many random sets the search climbs from.
	restarts = 8
	// The border is tried every half kilometre, or at this share of its distance from the prover.
	borderStepKm, borderStepShare = 0.5, 0.03
)

// team is a set of the verifiers that are up, with room for all of the world's.
type team [7]uint64

func (t *team) add(v int) { t[v/64] |= 1 << (v % 64) }

func (t team) and(u team) team {
	for i := range t {
		t[i] &= u[i]
	}
	return t
}

func (t team) holds(u team) bool { return t.and(u) == u }

// proof lists, for each border point that matters, the verifiers that rule it out.
type proof []team

// yardstick finds the best eight for one region.
type yardstick struct {
	*Study
	region *region.Region
	up     []int
	border []geo.Vec
	rng    *rand.Rand
	blind  []int
	hinted map[geo.Point][]int // a site's servers share one
}

func newYardstick(s *Study, r *region.Region, up []int, draw func(*rand.Rand) geo.Point) *yardstick {
	y := &yardstick{Study: s, region: r, up: up, rng: rand.New(rand.NewPCG(s.Seed, 1)), hinted: map[geo.Point][]int{}}
	for _, ring := range r.Rings() {
		for i, a := range ring {
			b := ring[(i+1)%len(ring)]
			steps := math.Ceil(geo.DistanceKm(a, b) / borderStepKm)
			for step := range int(steps) {
				t := float64(step) / steps
				y.border = append(y.border, geo.Point{Lat: a.Lat + t*(b.Lat-a.Lat), Lon: a.Lon + t*(b.Lon-a.Lon)}.Vec())
			}
		}
	}
	y.blind = y.best(crowdRehearsals, func() (geo.Point, []geo.Vec) {
		at := draw(y.rng)
		return at, y.borderFrom(at)
	})
	return y
}

// count tries the best eight for the prover's place, and the best for the whole region.
func (y *yardstick) count(result *Result, at geo.Point, reports []judge.Measurement) {
	if y.hinted[at] == nil {
		border := y.borderFrom(at)
		y.hinted[at] = y.best(linkRehearsals, func() (geo.Point, []geo.Vec) { return at, border })
	}
	if y.contains(choose(reports, y.hinted[at])) {
		result.Hinted.BestEight++
	}
	if y.contains(choose(reports, y.blind)) {
		result.Blind.BestEight++
	}
}

// best returns the eight verifiers that prove the most of the provers that next draws.
func (y *yardstick) best(rehearsals int, next func() (geo.Point, []geo.Vec)) []int {
	var proofs []proof
	for range rehearsals {
		at, border := next()
		if p := proofOf(choose(y.reports(at, y.rng), y.up), border); p != nil {
			proofs = append(proofs, p)
		}
	}
	var best []int
	most := -1.0
	for range restarts {
		set := y.rng.Perm(len(y.up))[:min(len(y.up), api.MaxVerifiers)]
		if score := climb(set, proofs, len(y.up)); score > most {
			best, most = set, score
		}
		if most == float64(len(proofs)) {
			break
		}
	}
	return choose(y.up, best)
}

// borderFrom thins the border out, the more the farther it is from the prover.
func (y *yardstick) borderFrom(at geo.Point) []geo.Vec {
	var kept []geo.Vec
	prover := at.Vec()
	for _, p := range y.border {
		if len(kept) == 0 || p.Gap2(kept[len(kept)-1]) > borderStepShare*borderStepShare*p.Gap2(prover) {
			kept = append(kept, p)
		}
	}
	slices.SortFunc(kept, func(a, b geo.Vec) int { return cmp.Compare(a.Gap2(prover), b.Gap2(prover)) })
	return kept
}

// proofOf returns nil if the reports leave some point of the border open.
func proofOf(reports []judge.Measurement, border []geo.Vec) proof {
	centres, chords := make([]geo.Vec, len(reports)), make([]float64, len(reports))
	for v, m := range reports {
		centres[v], chords[v] = m.Position.Vec(), geo.Chord(judge.RadiusKm(m.RTT, judge.DefaultSpeed, m.ErrorKm))
	}
	var p proof
	for _, point := range border {
		var against team
		for v, centre := range centres {
			if centre.Gap2(point) > chords[v]*chords[v] {
				against.add(v)
			}
		}
		if against == (team{}) {
			return nil
		}
		if !slices.ContainsFunc(p, against.holds) { // or else it falls with a harder point
			p = append(slices.DeleteFunc(p, func(easier team) bool { return easier.holds(against) }), against)
		}
	}
	return p
}

// climb swaps members of the set until no swap completes more proofs, and returns its score.
func climb(set []int, proofs []proof, verifiers int) (score float64) {
	for seat, unchanged := 0, 0; unchanged < len(set); seat = (seat + 1) % len(set) {
		scores := seatScores(slices.Delete(slices.Clone(set), seat, seat+1), proofs)
		unchanged++
		for v := range verifiers {
			if scores[v] > scores[set[seat]]+1e-6 && !slices.Contains(set, v) {
				set[seat], unchanged = v, 1
			}
		}
		score = scores[set[seat]]
	}
	return score
}

// seatScores counts the proofs that the others would complete with each verifier. An open point
// costs a little, so that the search can climb towards a proof that takes several more.
func seatScores(others []int, proofs []proof) (scores [64 * len(team{})]float64) {
	const pointCost = 0.01
	var seated team
	for _, v := range others {
		seated.add(v)
	}
	var shared float64
	credit := func(t team, points float64) {
		for i, word := range t {
			for ; word != 0; word &= word - 1 {
				scores[64*i+bits.TrailingZeros64(word)] += points
			}
		}
	}
	for _, p := range proofs {
		var finishers team
		open := false
		for _, against := range p {
			if against.and(seated) == (team{}) {
				if !open {
					finishers, open = against, true
				}
				finishers = finishers.and(against)
				shared -= pointCost / float64(len(p))
				credit(against, pointCost/float64(len(p)))
			}
		}
		if !open {
			shared++
		} else {
			credit(finishers, 1)
		}
	}
	for v := range scores {
		scores[v] += shared
	}
	return scores
}

// contains reports whether the possible area lies inside the region, surrounded or not.
func (y *yardstick) contains(reports []judge.Measurement) bool {
	waived := api.Policy{Waive: []api.Waiver{api.WaiveAnchor, api.WaiveSurviveLiar}}
	result := judge.Judge(judge.Input{Region: y.region, Speed: judge.DefaultSpeed, Policy: waived, Valid: reports})
	return result.Within != nil && result.MaxKmOutside == 0
}
