package run

import (
	"math"
	"slices"
	"time"

	"regioncheck/lab/cluster"
	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// backends lists the positions of the streams' backends, each once, if any zone has a position too.
func (p *Plan) backends() (positions [][2]float64) {
	for _, stream := range p.Scenario.Load {
		if p.Scenario.Zones.OnMap() && stream.Backend != nil && !slices.Contains(positions, *stream.Backend) {
			positions = append(positions, *stream.Backend)
		}
	}
	return positions
}

// backendURLs returns the URLs at which each of those reaches the coordinators.
func (p *Plan) backendURLs() map[[2]float64][]string {
	urls := map[[2]float64][]string{}
	for i, at := range p.backends() {
		urls[at] = p.Layout.BackendURLs(i)
	}
	return urls
}

// distances gives a zone with a position the links of a prover there, without jitter or loss. None is slowed, since
// nodes time only provers, and their patience with each other is not slowed either.
func (p *Plan) distances() cluster.Distances {
	d := cluster.Distances{Real: p.RealZones, RoundTrips: map[string]map[string]time.Duration{}}
	if !p.RealZones {
		d.Zones = p.Scenario.Zones
	}
	delays, _ := world.MapNamed(p.Scenario.Map) // NewPlan has checked it.
	for _, zone := range p.Scenario.Zones {
		if zone.At == nil {
			continue
		}
		path := link.Path{Map: delays, Position: scenario.Point(*zone.At), Seed: link.Mix(p.Scenario.Seed, math.Float64bits(zone.At[1]))}
		trips := map[string]time.Duration{}
		for _, v := range p.Verifiers {
			trips[v.ID] = path.RoundTrip(&link.Verifier{Metro: v.Metro, Position: v.Position})
		}
		for i, at := range p.backends() {
			trips[cluster.BackendName(i)] = path.RoundTripTo(scenario.Point(at))
		}
		d.RoundTrips[zone.Name] = trips
	}
	return d
}
