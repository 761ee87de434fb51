package pick

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/golang/geo/r3"

	"regioncheck/internal/geo"
)

const (
	// crowdSize is how many provers are imagined.
	crowdSize = 400
	// Operators put verifiers where their provers are. So this share of the crowd lives round a
	// verifier's metro, scattered by townKm each way, and the rest anywhere in the region.
	townShare = 0.5
	townKm    = 20.0
	// Verifiers farther than this from every imagined prover serve only to surround the centre.
	witnessKm = 400.0
	// Access delay and noise add from leastDelayKm to mostDelayKm to all of a prover's discs.
	leastDelayKm = 7.0
	mostDelayKm  = 32.0
)

// crowd is a sample of the provers that a region is likely to have. It is not changed once made.
type crowd struct {
	witnesses []witness // nearest to the centre first
	// depths is how far inside the region each near witness is. Those come first in witnesses,
	// and the provers' lists have an entry for each of them too.
	depths  []float32
	provers []imagined
}

type witness struct {
	*member
	km float64 // from the region's centre
}

// imagined is one prover of a crowd, with routes drawn at random and no other delay.
type imagined struct {
	radii   []float32   // of each witness's disc
	threats [][]float32 // how far each is from each witness
}

func (p *Picker) imagineCrowd() *crowd {
	c := &crowd{}
	for i := range p.metros {
		for j := range p.metros[i].members {
			v := &p.metros[i].members[j]
			c.witnesses = append(c.witnesses, witness{v, apart(v.at, p.centre)})
		}
	}
	slices.SortStableFunc(c.witnesses, func(a, b witness) int { return cmp.Compare(a.km, b.km) })
	spanKm := p.region.FarthestKm(p.region.Centre())
	var towns []geo.Point
	for _, w := range c.witnesses {
		if w.km < spanKm+witnessKm {
			c.depths = append(c.depths, float32(w.depthKm))
		}
		if w.km < spanKm+3*townKm {
			towns = append(towns, place(p.metros[w.metro].at))
		}
	}

	random := rand.New(rand.NewPCG(1, 2)) // a fixed seed gives every coordinator the same plan
	known := map[r3.Vector][]float32{}    // provers share their threats
	var threats []threat
	var spread evenSpread
	for i := range crowdSize {
		for range 100 { // a thin region may get a smaller crowd
			distance, bearing, town := spread.next()
			from, km := p.region.Centre(), spanKm*math.Sqrt(distance)
			if float64(i) < townShare*crowdSize && len(towns) > 0 {
				from, km = towns[int(town*float64(len(towns)))], townKm*math.Sqrt(-2*math.Log(1-distance))
			}
			at := geo.Destination(from, 360*bearing, km)
			if !p.region.Contains(at) {
				continue
			}
			prover := locate(at)
			threats = p.border.threats(prover, groundAt(prover), threats)
			if !slices.ContainsFunc(threats, func(t threat) bool { return t.km < leastDelayKm }) {
				c.provers = append(c.provers, imagined{c.radii(p, prover, random), c.distances(threats, known)})
				break
			}
		}
	}
	return c
}

// radii draws a route from the prover to each metro.
func (c *crowd) radii(p *Picker, prover r3.Vector, random *rand.Rand) []float32 {
	reach := make([]float64, len(p.metros))
	for m := range reach {
		reach[m] = p.reach * (1 + routeSpread*(2*random.Float64()-1))
	}
	radii := make([]float32, len(c.depths))
	for i, w := range c.witnesses[:len(radii)] {
		radii[i] = float32(reach[w.metro]*apart(w.at, prover) + w.errorKm)
	}
	return radii
}

func (c *crowd) distances(threats []threat, known map[r3.Vector][]float32) [][]float32 {
	lists := make([][]float32, len(threats))
	for i, t := range threats {
		if lists[i] = known[t.at]; lists[i] == nil {
			lists[i] = make([]float32, len(c.depths))
			for j, w := range c.witnesses[:len(c.depths)] {
				lists[i][j] = float32(apart(w.at, t.at))
			}
			known[t.at] = lists[i]
		}
	}
	return lists
}

// evenSpread gives points of the unit cube that, unlike random ones, leave no clumps or holes.
// It is Roberts's additive sequence.
type evenSpread struct{ n float64 }

func (s *evenSpread) next() (x, y, z float64) {
	const g = 1.2207440846057595 // the root of g⁴ = g + 1
	s.n++
	_, x = math.Modf(s.n / g)
	_, y = math.Modf(s.n / (g * g))
	_, z = math.Modf(s.n / (g * g * g))
	return x, y, z
}
