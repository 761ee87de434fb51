// Package picking measures how many honest provers the picked verifiers confirm, beside how many
// the whole fleet would. It runs the real picker and judge on the lab's links, with no network.
package picking

import (
	"math/rand/v2"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/link"
	"regioncheck/lab/world"
)

// roundTrips is how many a verifier usually takes: a hello and its probes.
const roundTrips = 1 + wire.UsualProbes

// Study is the conditions of one measurement.
type Study struct {
	Fleet   []world.Verifier
	Down    []world.Verifier // those of the fleet that give no report and cannot be picked
	Busy    float64          // how full the others say they are
	Map     world.Map
	Policy  api.Policy
	Provers int // for each region
	Seed    uint64
	// Every report is slower than its link by Noise, and by up to NoiseSpread more.
	Noise, NoiseSpread time.Duration
	// BestEight also searches for the best sets of eight, which is slow.
	BestEight bool
}

// Result counts one region's honest provers.
type Result struct {
	Region   string
	Provers  int
	Provable int // confirmed by the reports of the whole fleet
	Hinted   Picks
	Blind    Picks // the same provers, sending no hint
}

// Picks is what the picked sets achieved.
type Picks struct {
	Confirmed int
	// BestEight is how many of the provable the best set of eight would have placed inside.
	BestEight int
	// OneLost is how many were still confirmed without one report, drawn at random.
	OneLost   int
	Verifiers int // in all sets
	// Flights is how long the exchange with the slowest verifier took, for each prover that got a set.
	Flights []time.Duration
}

// Run measures one of the world's regions: a state's bettors, or a country's honest servers.
func (s *Study) Run(id string) (Result, error) {
	r, err := world.Region(id)
	if err != nil {
		return Result{}, err
	}
	return s.measure(id, r, provers(id, r)), nil
}

func (s *Study) measure(id string, r *region.Region, draw func(*rand.Rand) geo.Point) Result {
	picker := pick.New(r, listed(s.Fleet), judge.DefaultSpeed).Seed(s.Seed)
	rng := rand.New(rand.NewPCG(s.Seed, 0))
	result := Result{Region: id, Provers: s.Provers}
	var up []int
	usable := make([]bool, len(s.Fleet))
	for i, v := range s.Fleet {
		if usable[i] = !slices.Contains(s.Down, v); usable[i] {
			up = append(up, i)
		}
	}
	load := func(i int) (float64, bool) { return s.Busy, usable[i] }
	var best *yardstick
	if s.BestEight {
		best = newYardstick(s, r, up, draw)
	}

	for range s.Provers {
		at := draw(rng)
		reports := s.reports(at, rng)
		if s.confirms(r, choose(reports, up)) {
			result.Provable++
			if best != nil {
				best.count(&result, at, reports)
			}
		}
		lost := rng.Uint()
		hint := geo.Destination(at, 360*rng.Float64(), world.HintErrorKm*rng.Float64())
		for i, picks := range []*Picks{&result.Hinted, &result.Blind} {
			if set, err := picker.Pick([]*geo.Point{&hint, nil}[i], s.Policy, load); err == nil {
				picks.add(s, r, choose(reports, set), lost)
			}
		}
	}
	return result
}

func choose[T any](all []T, set []int) []T {
	chosen := make([]T, len(set))
	for i, verifier := range set {
		chosen[i] = all[verifier]
	}
	return chosen
}

func (p *Picks) add(s *Study, r *region.Region, picked []judge.Measurement, luck uint) {
	var slowest time.Duration
	for _, report := range picked {
		slowest = max(slowest, report.RTT)
	}
	p.Verifiers += len(picked)
	p.Flights = append(p.Flights, roundTrips*slowest)
	if s.confirms(r, picked) {
		p.Confirmed++
	}
	if lost := int(luck % uint(len(picked))); s.confirms(r, slices.Delete(picked, lost, lost+1)) {
		p.OneLost++
	}
}

// reports gives what every verifier would measure of a prover.
func (s *Study) reports(at geo.Point, rng *rand.Rand) []judge.Measurement {
	path := link.Path{Map: s.Map, Position: at, Seed: rng.Uint64()}
	reports := make([]judge.Measurement, len(s.Fleet))
	for i, v := range s.Fleet {
		rtt := path.TypicalRoundTrip(&link.Verifier{Metro: v.Metro, Position: v.Position})
		reports[i] = judge.Measurement{
			Metro: v.Metro, Position: v.Position, ErrorKm: v.ErrorKm,
			RTT: rtt + s.Noise + time.Duration(rng.Float64()*float64(s.NoiseSpread)),
		}
	}
	return reports
}

func (s *Study) confirms(r *region.Region, reports []judge.Measurement) bool {
	in := judge.Input{Region: r, Speed: judge.DefaultSpeed, Policy: s.Policy, Valid: reports}
	return judge.Judge(in).Outcome == api.Confirmed
}

// provers draws from a state's towns, or else from the sites that are in the country as promised.
func provers(id string, r *region.Region) func(*rand.Rand) geo.Point {
	if towns, err := world.TownsOf(id); err == nil {
		return towns.Draw
	}
	var positions []geo.Point
	var servers world.Weights
	for _, site := range world.Sites() {
		if site.Promised == id && r.Contains(site.Position) {
			positions = append(positions, site.Position)
			servers.Add(float64(site.Servers))
		}
	}
	return func(rng *rand.Rand) geo.Point { return positions[servers.Draw(rng)] }
}

// listed gives the world's verifiers as the picker wants them.
func listed(verifiers []world.Verifier) []pick.Verifier {
	fleet := make([]pick.Verifier, len(verifiers))
	for i, v := range verifiers {
		fleet[i] = pick.Verifier{Metro: v.Metro, Position: v.Position, ErrorKm: v.ErrorKm}
	}
	return fleet
}
