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
	// LimitKm is the 98th.
	LimitKm float64 `json:"limit_km"`
	// Kinds has an entry for each kind of prover that is not honest.
	Kinds map[string]Passing `json:"kinds"`
}

// Passing sums up the provers of one kind against Nearness.Km.
type Passing struct {
	// Near is out of those with a verdict, and FarthestKm how far outside the farthest of them was.
	Near       Share   `json:"near"`
	FarthestKm float64 `json:"farthest_km"`
	// Refused are those over Nearness.LimitKm, of those that were up to 150 km outside, up to 700, and farther.
	Refused [len(bandsKm) + 1]Share `json:"refused"`
}

var bandsKm = [...]float64{150, 700}

// nearnessTally keeps the provers that are not honest by their signed distance, since the gate's is known only at the end.
type nearnessTally struct {
	honest times
	others map[nearKey]nearBin
}

type nearKey struct {
	kind string
	km   float64 // max_km_outside, rounded up, or endless
	band int
}

type nearBin struct {
	count      int
	farthestKm float64
}

func (t *Tally) countNearness(record *history.Record) {
	for i, v := range record.Saved {
		if v == nil {
			continue
		}
		c := &record.Checks[i]
		key := nearKey{kind: c.Kind, km: endless}
		if v.MaxKmOutside != nil {
			key.km = math.Ceil(*v.MaxKmOutside)
		}
		if c.Kind == history.Honest {
			t.nearness.honest.add(min(key.km, math.Ceil(geo.HalfTurnKm)))
			continue
		}
		_, km := record.Regions[c.Region].NearestBorder(geo.Point{Lat: c.Lat, Lon: c.Lon})
		key.band, _ = slices.BinarySearch(bandsKm[:], km)
		was := t.nearness.others[key]
		t.nearness.others[key] = nearBin{was.count + 1, max(was.farthestKm, math.Ceil(km))}
	}
}

func (t *Tally) measureNearness() {
	spread := t.nearness.honest.spread()
	n := Nearness{MedianKm: float64(spread.P50), Km: float64(spread.P99), Kinds: map[string]Passing{}}
	if spread.Count > 0 {
		n.LimitKm = float64(t.nearness.honest.quantiles()(980))
	}
	for key, b := range t.nearness.others {
		kind := n.Kinds[key.kind]
		if kind.Refused[key.band].Of += b.count; key.km > n.LimitKm {
			kind.Refused[key.band].Count += b.count
		}
		kind.Near.Of += b.count
		if key.km <= n.Km {
			kind.Near.Count += b.count
			kind.FarthestKm = max(kind.FarthestKm, b.farthestKm)
		}
		n.Kinds[key.kind] = kind
	}
	t.report.Nearness = n
}

func (r *Report) printNearness(row printer) {
	n := r.Nearness
	row("\nHalf of the honest verdicts prove the key within %.0f km of its region, and 99%% within %.0f km.", n.MedianKm, n.Km)
	for _, kind := range slices.Sorted(maps.Keys(n.Kinds)) {
		row("%s\t%v are that near, from up to %.0f km outside", kind, n.Kinds[kind].Near, n.Kinds[kind].FarthestKm)
	}
	if len(n.Kinds) > 0 {
		row("\nA limit of %.0f km refuses 2%% of the honest, and of those up to 150 km outside, up to 700, and farther:", n.LimitKm)
	}
	for _, kind := range slices.Sorted(maps.Keys(n.Kinds)) {
		refused := n.Kinds[kind].Refused
		row("%s\t%v\t%v\t%v", kind, refused[0], refused[1], refused[2])
	}
}
