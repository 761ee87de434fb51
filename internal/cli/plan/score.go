package plan

import (
	"math"
	"math/rand/v2"
	"slices"

	"regioncheck/internal/coordinator/forecast"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/places"
)

// score tries both fleets on provers that the search has not seen.
func (q *Question) score(i int, fleet []places.Verifier) Share {
	r := q.Regions[i]
	provers := r.People.Draw(r.Shape, scoredProvers, rand.New(rand.NewPCG(^q.Seed, uint64(i))))
	share := Share{Region: r.Name}
	share.Before, share.WaitBeforeMs = q.try(r, q.Existing, provers)
	share.After, share.WaitAfterMs = q.try(r, fleet, provers)
	if refusal := q.trial(r, fleet).Run([]geo.Point{r.Shape.Centre()}, []int{0})[0].Refusal; refusal != nil {
		share.Refusal = refusal.Error()
	}
	return share
}

// try returns the share of the provers that are confirmed, and the 99th percentile of their farthest round trips.
func (q *Question) try(r Region, fleet []places.Verifier, provers []geo.Point) (share, waitMs float64) {
	var confirmed int
	var farthestKm []float64
	for landing, indexes := range slices.Collect(slices.Chunk(forecast.All(len(provers)), scoredProvers/landings)) {
		t := q.trial(r, q.landed(fleet, uint64(landing)))
		results := t.Run(provers, indexes)
		confirmed += forecast.Confirmed(results)
		for i, result := range results {
			var km float64
			for _, v := range result.Picked {
				km = max(km, geo.DistanceKm(provers[indexes[i]], t.Fleet[v].Position))
			}
			if result.Refusal == nil {
				farthestKm = append(farthestKm, km)
			}
		}
	}
	if slices.Sort(farthestKm); len(farthestKm) > 0 {
		trip := forecast.RoundTrip(farthestKm[len(farthestKm)*99/100]*q.Link.Stretch[1], q.Link.AccessMs[1], q.Speed)
		waitMs = math.Round(trip.Seconds()*1e4) / 10
	}
	return rounded(float64(confirmed) / float64(len(provers))), waitMs
}

// landed returns the fleet with each new verifier somewhere within the landing distance of its site.
func (q *Question) landed(fleet []places.Verifier, draw uint64) []places.Verifier {
	fleet, rng := slices.Clone(fleet), rand.New(rand.NewPCG(q.Seed, ^draw))
	for i, v := range fleet {
		if !slices.ContainsFunc(q.Existing, func(w places.Verifier) bool { return w.Position == v.Position }) {
			fleet[i].Position = geo.Destination(v.Position, 360*rng.Float64(), q.LandingKm*math.Sqrt(rng.Float64()))
		}
	}
	return fleet
}

func (q *Question) trial(r Region, fleet []places.Verifier) forecast.Trial {
	t := forecast.Trial{Region: r.Shape, Speed: q.Speed, Link: q.Link}
	for _, v := range places.AsListed(fleet) {
		t.Fleet = append(t.Fleet, pick.Verifier{Metro: v.Metro, Position: v.Position, ErrorKm: v.ErrorKm})
	}
	return t
}

func rounded(share float64) float64 { return math.Round(share*1e4) / 1e4 }
