package pick

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/golang/geo/r3"
)

const (
	// A crowd is crowdSize provers that the fleet could confirm, or all among the first mostImagined.
	crowdSize    = 400
	mostImagined = 1200
	// Verifiers farther than this from every imagined prover serve only to surround the centre.
	witnessKm = 500.0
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

// imagineCrowd takes no witnesses from the lost metros. People still live there.
func (p *Picker) imagineCrowd(lost []int) *crowd {
	c := &crowd{}
	for _, m := range p.metros {
		if !slices.Contains(lost, m.number) {
			for i := range m.members {
				c.witnesses = append(c.witnesses, witness{&m.members[i], apart(m.members[i].at, p.centre)})
			}
		}
	}
	homes := p.newHomes()
	slices.SortStableFunc(c.witnesses, func(a, b witness) int { return cmp.Compare(a.km, b.km) })
	for _, w := range c.witnesses {
		if w.km < homes.spanKm+witnessKm {
			c.depths = append(c.depths, float32(w.depthKm))
		}
	}

	random := rand.New(rand.NewPCG(1, 2)) // a fixed seed gives every coordinator the same plan
	known := map[r3.Vector][]float32{}    // provers share their threats
	var threats []threat
	for i := 0; i < mostImagined && len(c.provers) < crowdSize; i++ {
		prover, found := homes.next()
		if !found {
			continue
		}
		threats = p.border.threats(prover, groundAt(prover), threats)
		if im := (imagined{c.radii(p, prover, random), c.distances(threats, known)}); im.provable() {
			c.provers = append(c.provers, im)
		}
	}
	return c
}

// provable reports whether all the witnesses together could confirm the prover.
func (p *imagined) provable() bool {
	for _, limits := range p.threats {
		w := 0
		for w < len(limits) && limits[w]-p.radii[w] < leastDelayKm {
			w++
		}
		if w == len(limits) {
			return false
		}
	}
	return true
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
