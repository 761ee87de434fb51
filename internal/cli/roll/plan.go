// Package roll restarts verifiers in waves, each of which leaves every region covered.
package roll

import (
	"cmp"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/coordinator/forecast"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// waveShare leaves the other verifiers room for the load: a wave has at most one in so many of the fleet, and of those
// that any region uses.
const waveShare = 5

// Plan is an order in which to restart verifiers.
type Plan struct {
	Waves []Wave `json:"waves"`
	// Left are in no wave, since without any one of them some region could confirm nobody.
	Left []string `json:"left"`
}

// A Wave is verifiers that restart together.
type Wave struct {
	Verifiers []string `json:"verifiers"`
	// Costly says that each of them, even alone, costs some region over a tenth of its confirmed share.
	Costly bool `json:"costly"`
}

// need is how much a region needs a verifier.
type need int

const (
	unused need = iota
	spare
	costly
	essential
)

// An area is a region, and the verifiers that its checks use.
type area struct {
	shape  *region.Region
	places []geo.Point
	needs  map[string]need
}

func survey(shape *region.Region, fleet api.InService) area {
	a := area{shape: shape, places: forecast.Evenly(shape, forecast.WeighedPlaces), needs: map[string]need{}}
	trial := forecast.Trial{Region: shape, Fleet: forecast.Fleet(fleet.Verifiers), Speed: fleet.Speed, Link: forecast.Fibre}
	uses := map[string]float64{}
	var confirmed float64
	for _, result := range trial.Run(a.places, forecast.All(len(a.places))) {
		if !result.Confirmed() {
			continue
		}
		confirmed += 1 / float64(len(a.places))
		for _, i := range result.Picked {
			uses[fleet.Verifiers[i].Verifier] += 1 / float64(len(a.places))
		}
	}
	for name, share := range uses {
		a.needs[name] = spare
		if !forecast.Shows(api.Drop{Before: confirmed, After: confirmed - share}) {
			continue // It would be spare even if no other could take its place.
		}
		if drop := a.without(fleet, name); drop.After == 0 {
			a.needs[name] = essential
		} else if forecast.Matters(drop) {
			a.needs[name] = costly
		}
	}
	return a
}

// without weighs a drain as the service does.
func (a *area) without(fleet api.InService, drained ...string) api.Drop {
	left := slices.DeleteFunc(slices.Clone(fleet.Verifiers), func(l api.Listing) bool { return slices.Contains(drained, l.Verifier) })
	return forecast.Changing(a.shape, a.places, fleet, left)
}

// uses counts the verifiers of a wave that the area uses.
func (a *area) uses(wave []string) (n int) {
	for _, name := range wave {
		if a.needs[name] != unused {
			n++
		}
	}
	return n
}

// fits reports whether a verifier can join a wave: each area that uses it can spare them all, or loses no other.
func fits(areas []area, fleet api.InService, wave []string, name string) bool {
	if len(wave) >= max(1, len(fleet.Verifiers)/waveShare) {
		return false
	}
	shared := slices.DeleteFunc(slices.Clone(areas), func(a area) bool { return a.needs[name] == unused || a.uses(wave) == 0 })
	crowded := func(a area) bool { return a.uses(wave) >= len(a.needs)/waveShare }
	suffers := func(a area) bool { return forecast.Matters(a.without(fleet, append(slices.Clip(wave), name)...)) }
	return !slices.ContainsFunc(shared, crowded) && !slices.ContainsFunc(shared, suffers)
}

// NewPlan deals the named verifiers, which must be in service, into few waves. Costly ones come last, in waves of their own.
//
// It is first-fit colouring. The verifiers that most regions use are hardest to place, so they go first.
func NewPlan(fleet api.InService, regions []*region.Region, names []string) (plan Plan) {
	areas := make([]area, len(regions))
	parallel.Each(areas, func(i int, a *area) { *a = survey(regions[i], fleet) })
	users, needs := map[string]int{}, map[string]need{}
	for _, name := range names {
		needs[name] = spare
		for _, a := range areas {
			users[name] += a.uses([]string{name})
			needs[name] = max(needs[name], a.needs[name])
		}
	}
	order := func(a, b string) int {
		return cmp.Or(cmp.Compare(needs[a], needs[b]), users[b]-users[a], cmp.Compare(a, b))
	}
	for _, name := range slices.SortedFunc(slices.Values(names), order) {
		if needs[name] == essential {
			plan.Left = append(plan.Left, name)
			continue
		}
		isCostly := needs[name] == costly
		i := slices.IndexFunc(plan.Waves, func(w Wave) bool { return w.Costly == isCostly && fits(areas, fleet, w.Verifiers, name) })
		if i < 0 {
			i = len(plan.Waves)
			plan.Waves = append(plan.Waves, Wave{Costly: isCostly})
		}
		plan.Waves[i].Verifiers = append(plan.Waves[i].Verifiers, name)
	}
	return plan
}
