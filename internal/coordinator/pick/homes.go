package pick

import (
	"math"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/approx"
	"regioncheck/internal/geo/region"
)

const (
	// Operators put verifiers where their provers are. So this share of imagined provers lives around
	// a verifier, scattered by townKm each way, and the rest anywhere in the region.
	townShare = 0.75
	townKm    = 10.0
	// homeTries is how many places may fall outside the region. A thin one gets a smaller crowd.
	homeTries = 30
)

// homes guesses where a region's provers live. It always gives the same guesses.
type homes struct {
	region *region.Region
	spanKm float64     // from the centre to the farthest point
	towns  []geo.Point // the verifiers' positions

	given, tried float64
}

func (p *Picker) newHomes() *homes {
	h := &homes{region: p.region, spanKm: p.region.ReachKm()}
	for _, v := range p.members {
		if float64(v.at.Km(p.centre)) < h.spanKm+3*townKm {
			h.towns = append(h.towns, v.at.Point())
		}
	}
	return h
}

func (h *homes) next() (at approx.Vec, found bool) {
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
			return approx.Locate(home), true
		}
	}
	return approx.Vec{}, false
}

func fraction(x float64) float64 { return x - math.Floor(x) }
