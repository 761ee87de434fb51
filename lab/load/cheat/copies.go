package cheat

import (
	"context"
	"math"
	"slices"
	"time"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/lab/world"
)

// Copies is the kind of cheater that has a copy of its key for each verifier, all behind one address.
const Copies = "copies"

// copies puts each copy as near to its verifier as it can be while no nearer to the region than the cheater's own
// position. One that is nearer to the verifier than the disguise holds its answers back.
func (g *game) copies(ctx context.Context) error {
	r, err := world.Region(g.Region)
	if err != nil {
		return err
	}
	km := kmOutside(r, g.Position)
	waits := make([]time.Duration, len(g.challenge.Verifiers))
	for i, target := range g.challenge.Verifiers {
		verifier := g.fleet.Find(target.ID).Position
		at := nearestOutside(r, verifier, km, g.Position)
		g.Call.Move(i, at)
		waits[i] = g.path.Flight(g.disguiseKm(target.ID) - geo.DistanceKm(at, verifier))
		g.Copies = append(g.Copies, at)
	}
	slices.SortFunc(g.Copies, func(a, b geo.Point) int { return int(math.Round(1e6 * (kmOutside(r, a) - kmOutside(r, b)))) })
	return g.measure(ctx, func(verifier int, packet []byte) { g.Call.SendAfter(waits[verifier], verifier, packet) })
}

// kmOutside is the distance to the border, and negative inside the region.
func kmOutside(r *region.Region, p geo.Point) float64 {
	_, km := r.NearestBorder(p)
	if r.Contains(p) {
		return -km
	}
	return km
}

// nearestOutside returns the point nearest to from that is km or more outside the region. Known is one such point.
// Where the border is convex the answer lies straight out from its nearest point. Elsewhere it is the best of
// some directions.
func nearestOutside(r *region.Region, from geo.Point, km float64, known geo.Point) geo.Point {
	const directions, spareKm, mostSteps = 24, 0.001, 24
	lacking := km - kmOutside(r, from)
	if lacking <= 0 {
		return from
	}
	foot, _ := r.NearestBorder(from)
	outwards := geo.Bearing(from, foot)
	if !r.Contains(from) {
		outwards += 180
	}
	best, bestKm := known, geo.DistanceKm(from, known)
	for turn := 0; turn < directions && bestKm > 1.01*lacking+2*spareKm; turn++ {
		// A step gains at most its own length, so none passes over the answer.
		for gone, step := lacking+spareKm, 0; gone < bestKm && step < mostSteps; step++ {
			p := geo.Destination(from, outwards+float64(turn)*360/directions, gone)
			if still := km - kmOutside(r, p); still > 0 {
				gone += max(still, lacking/100) + spareKm
			} else {
				best, bestKm = p, gone
			}
		}
	}
	return best
}
