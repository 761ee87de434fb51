package coverage

import (
	"math"

	"regioncheck/api"
	"regioncheck/internal/coordinator/forecast"
	"regioncheck/internal/geo"
)

type study struct {
	Question
	grid *grid
	// provers weigh alike. They are in the grid's cells, unless there are people.
	provers []geo.Point
}

// trial is one set of circumstances.
type trial struct {
	verifiers []api.Listing
	link      Link
	// down, if set, says which verifiers have failed.
	down func(api.Listing) bool
}

// try checks each of those provers.
func (s *study) try(t trial, provers []int) []forecast.Result {
	return forecast.Trial{
		Region: s.Region, Fleet: forecast.Fleet(t.verifiers), Speed: s.Speed, Policy: s.Policy,
		Link: forecast.Steady(t.link.AccessMs, t.link.Stretch),
		Down: func(i int) bool { return t.down != nil && t.down(t.verifiers[i]) },
	}.Run(s.provers, provers)
}

func (s *study) all() []int { return forecast.All(len(s.provers)) }

// issues reports whether a challenge would be issued, which is the same for every prover.
func (s *study) issues(t trial) bool { return s.try(t, []int{0})[0].Refusal == nil }

func (s *study) share(provers int) float64 {
	return math.Round(float64(provers)/float64(len(s.provers))*1e4) / 1e4
}
