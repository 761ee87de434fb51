package forecast

import (
	"math"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// A drop matters if it is over this share of those who are confirmed, and of all.
const leastOfConfirmed, leastOfAll = 0.1, 0.02

// Fleet gives listings as the picker wants them.
func Fleet(listings []api.Listing) []pick.Verifier {
	fleet := make([]pick.Verifier, len(listings))
	for i, v := range listings {
		fleet[i] = pick.Verifier{Metro: v.Metro, Position: geo.Point(v.Position), ErrorKm: v.ErrorKm}
	}
	return fleet
}

// Stopping says what share of the provers is confirmed on fibre under the default rule, with the verifiers in service
// and without the stopped ones, and whether the drop matters.
func Stopping(r *region.Region, provers []geo.Point, service api.InService, stopped []string) (drop api.Drop, matters bool) {
	t := Trial{Region: r, Fleet: Fleet(service.Verifiers), Speed: service.Speed, Link: Fibre}
	isStopped := func(i int) bool { return slices.Contains(stopped, service.Verifiers[i].Verifier) }
	results := t.Run(provers, All(len(provers)))
	atRisk := slices.DeleteFunc(All(len(provers)), func(i int) bool {
		return !results[i].Confirmed() || !slices.ContainsFunc(results[i].Picked, isStopped)
	})
	t.Down = isStopped
	share := func(n int) float64 { return math.Round(1000*float64(n)/float64(len(provers))) / 1000 }
	before := Confirmed(results)
	drop.Before, drop.After = share(before), share(before-len(atRisk)+Confirmed(t.Run(provers, atRisk)))
	return drop, drop.Before-drop.After > max(leastOfConfirmed*drop.Before, leastOfAll)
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
