package forecast

import (
	"math"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// A drop is set against these shares of those who are confirmed, and of all.
const leastOfConfirmed, leastOfAll = 0.1, 0.02

// WeighedPlaces stand for a region's area when a change is weighed.
const WeighedPlaces = 400

// Fleet gives listings as the picker wants them.
func Fleet(listings []api.Listing) []pick.Verifier {
	fleet := make([]pick.Verifier, len(listings))
	for i, v := range listings {
		fleet[i] = pick.Verifier{Metro: v.Metro, Position: geo.Point(v.Position), ErrorKm: v.ErrorKm}
	}
	return fleet
}

// Changing says what share of the provers is confirmed on fibre under the default rule, with the verifiers in service
// and with others in their place.
func Changing(r *region.Region, provers []geo.Point, service api.InService, after []api.Listing) (drop api.Drop) {
	t := Trial{Region: r, Fleet: Fleet(service.Verifiers), Speed: service.Speed, Link: Fibre}
	results := t.Run(provers, All(len(provers)))
	// Those that stay keep their indexes, so a prover that used no other keeps its result.
	both := slices.Concat(service.Verifiers, slices.DeleteFunc(slices.Clone(after), func(l api.Listing) bool { return slices.Contains(service.Verifiers, l) }))
	gone := make([]bool, len(both))
	for i, l := range both {
		gone[i] = !slices.Contains(after, l)
	}
	t.Fleet, t.Down = Fleet(both), func(i int) bool { return gone[i] }
	before, kept := Confirmed(results), 0
	affected := slices.DeleteFunc(All(len(provers)), func(i int) bool {
		if !results[i].Confirmed() {
			return len(both) == len(service.Verifiers) // Only a new verifier could help it.
		}
		if slices.ContainsFunc(results[i].Picked, t.Down) {
			return false
		}
		kept++
		return true
	})
	share := func(n int) float64 { return math.Round(1000*float64(n)/float64(len(provers))) / 1000 }
	return api.Drop{Before: share(before), After: share(kept + Confirmed(t.Run(provers, affected)))}
}

// Shows reports whether a drop is worth telling of: it is a fair part of the region, or of what was confirmed there.
func Shows(drop api.Drop) bool {
	return drop.Before-drop.After > min(leastOfConfirmed*drop.Before, leastOfAll)
}

// Matters reports whether a drop is reason to refuse a change.
func Matters(drop api.Drop) bool {
	return drop.Before-drop.After > max(leastOfConfirmed*drop.Before, leastOfAll)
}

// Evenly returns up to n places that are spread evenly over a region, and at least one.
func Evenly(r *region.Region, n int) []geo.Point {
	const triesEach = 100 // A thin region gets fewer.
	var places []geo.Point
	rim := 1 - math.Cos(r.ReachKm()/geo.EarthRadiusKm)
	for i := 1.0; len(places) < n && i < float64(triesEach*n); i++ {
		// Roberts's sequence, unlike random numbers, leaves no clumps or holes. g³ = g + 1.
		const g = 1.324717957244746
		km := math.Acos(1-rim*math.Mod(i/g, 1)) * geo.EarthRadiusKm
		if at := geo.Destination(r.Centre(), 360*math.Mod(i/(g*g), 1), km); r.Contains(at) {
			places = append(places, at)
		}
	}
	if len(places) == 0 {
		return []geo.Point{r.Centre()}
	}
	return places
}
