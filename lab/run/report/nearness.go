package report

import (
	"maps"
	"math"
	"slices"

	"regioncheck/internal/geo"
	"regioncheck/lab/check/history"
)

// Nearness is what a gate would do that asked for the distance that 99% of the honest verdicts prove.
type Nearness struct {
	// MedianKm and Km are the 50th and 99th percentiles of max_km_outside. A verdict without one counts as 20,015 km.
	MedianKm float64 `json:"median_km"`
	Km       float64 `json:"km"`
	// Kinds has an entry for each kind of prover that is not honest.
	Kinds map[string]Passing `json:"kinds"`
}

// Passing sums up the provers of one kind against Nearness.Km.
type Passing struct {
	// Near is out of those with a verdict, and FarthestKm how far outside the farthest of them was.
	Near       Share   `json:"near"`
	FarthestKm float64 `json:"farthest_km"`
}

func (r *Report) measureNearness(record *history.Record) {
	bound := func(v *history.Verdict) float64 {
		if v.MaxKmOutside == nil {
			return geo.HalfTurnKm
		}
		return *v.MaxKmOutside
	}
	var honest times
	for i, v := range record.Saved() {
		if v != nil && record.Checks[i].Kind == history.Honest {
			honest.add(math.Ceil(bound(v)))
		}
	}
	spread := honest.spread()
	r.Nearness = Nearness{MedianKm: float64(spread.P50), Km: float64(spread.P99), Kinds: map[string]Passing{}}
	for i, v := range record.Saved() {
		c := &record.Checks[i]
		if v == nil || c.Kind == history.Honest {
			continue
		}
		kind, near := r.Nearness.Kinds[c.Kind], v.MaxKmOutside != nil && bound(v) <= r.Nearness.Km
		if kind.Near.add(near); near {
			_, km := record.Regions[c.Region].NearestBorder(geo.Point{Lat: c.Lat, Lon: c.Lon})
			kind.FarthestKm = max(kind.FarthestKm, math.Ceil(km))
		}
		r.Nearness.Kinds[c.Kind] = kind
	}
}

func (r *Report) printNearness(row printer) {
	n := r.Nearness
	row("\nHalf of the honest verdicts prove the key within %.0f km of its region, and 99%% within %.0f km.", n.MedianKm, n.Km)
	for _, kind := range slices.Sorted(maps.Keys(n.Kinds)) {
		row("%s\t%v are that near, from up to %.0f km outside", kind, n.Kinds[kind].Near, n.Kinds[kind].FarthestKm)
	}
}
