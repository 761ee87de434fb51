package pick

import (
	"math"

	"github.com/golang/geo/r3"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

const (
	// Operators put verifiers where their provers are. So this share of imagined provers lives round
	// a verifier's metro, scattered by townKm each way, and the rest anywhere in the region.
	townShare = 0.5
	townKm    = 20.0
	// homeTries is how many places may fall outside the region. A thin one gets a smaller crowd.
	homeTries = 30
)

// homes guesses where a region's provers live. It always gives the same guesses.
type homes struct {
	region *region.Region
	spanKm float64     // from the centre to the farthest point
	towns  []geo.Point // a metro is listed once for each member

	given, tried float64
}

func (p *Picker) newHomes() *homes {
	h := &homes{region: p.region, spanKm: p.region.FarthestKm(p.region.Centre())}
	for _, m := range p.metros {
		for _, v := range m.members {
			if apart(v.at, p.centre) < h.spanKm+3*townKm {
				h.towns = append(h.towns, place(m.at))
			}
		}
	}
	return h
}

func (h *homes) next() (at r3.Vector, found bool) {
	h.given++
	inTown := fraction(h.given*math.Phi) < townShare && len(h.towns) > 0
	for range homeTries {
		// Roberts's sequence, unlike random numbers, leaves no clumps or holes. g⁴ = g + 1.
		const g = 1.2207440846057595
		h.tried++
		distance, bearing, town := fraction(h.tried/g), fraction(h.tried/(g*g)), fraction(h.tried/(g*g*g))
		from, km := h.region.Centre(), h.spanKm*math.Sqrt(distance)
		if inTown {
			from, km = h.towns[int(town*float64(len(h.towns)))], townKm*math.Sqrt(-2*math.Log(1-distance))
		}
		if home := geo.Destination(from, 360*bearing, km); h.region.Contains(home) {
			return locate(home), true
		}
	}
	return r3.Vector{}, false
}

func fraction(x float64) float64 { return x - math.Floor(x) }
