package coverage

import (
	"errors"
	"math"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
)

type study struct {
	Question
	grid *grid
}

// trial is one set of circumstances.
type trial struct {
	verifiers []api.Listing
	link      Link
	// down, if set, says which verifiers have failed.
	down func(api.Listing) bool
}

// result is how one prover's check would go.
type result struct {
	// refusal is set if no challenge would be issued.
	refusal error
	picked  []int
	reason  api.Reason
}

func (r result) confirmed() bool { return r.reason == "" }

// try checks a prover in each of those cells, with its true position as the hint.
func (s *study) try(t trial, cells []int) []result {
	fleet := make([]pick.Verifier, len(t.verifiers))
	for i, v := range t.verifiers {
		fleet[i] = pick.Verifier{Metro: v.Metro, Position: position(v), ErrorKm: v.ErrorKm}
	}
	picker := pick.New(s.Region, fleet, s.Speed)
	load := func(i int) (float64, bool) { return 0, t.down == nil || !t.down(t.verifiers[i]) }
	in := judge.Input{Region: s.Region, Speed: s.Speed, Policy: s.Policy}
	results := make([]result, len(cells))
	for i, index := range cells {
		// Seeded by its cell, a pick changes between trials only if the fleet gives it cause.
		at := s.grid.cells[index].point
		picked, err := picker.Seed(uint64(index)).Pick(&at, s.Policy, load)
		if err != nil {
			results[i] = result{refusal: err, reason: api.ReasonTooFewVerifiers}
			if errors.Is(err, pick.ErrNotSurrounded) {
				results[i].reason = api.ReasonNotSurrounded
			}
			continue
		}
		in.Valid = in.Valid[:0]
		for _, p := range picked {
			v := fleet[p]
			rtt := t.link.roundTrip(geo.DistanceKm(at, v.Position), s.Speed)
			in.Valid = append(in.Valid, judge.Measurement{Metro: v.Metro, Position: v.Position, ErrorKm: v.ErrorKm, RTT: rtt})
		}
		results[i] = result{picked: picked, reason: judge.Judge(in).Reason}
	}
	return results
}

// issues reports whether a challenge would be issued, which is the same in every cell.
func (s *study) issues(t trial) bool { return s.try(t, []int{0})[0].refusal == nil }

func confirmed(results []result) (n int) {
	for _, r := range results {
		if r.confirmed() {
			n++
		}
	}
	return n
}

func (s *study) share(cells int) float64 {
	return math.Round(float64(cells)/float64(len(s.grid.cells))*1e4) / 1e4
}
