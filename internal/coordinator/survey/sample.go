package survey

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"regioncheck/internal/geo"
)

// A misplaced verifier conflicts with the peers near where it really is, which could be anywhere. To have every metro time
// every verifier would grow as the square of the fleet. So a survey searches for that place. journal/fleet-cost.md
// compares the two on real round trips.

const (
	// everyMetro is the most metros that are all asked.
	everyMetro = 48
	// The search begins with the nearMetros around the listed position, spreadMetros that are far from those and from each
	// other, and randomMetros, by which repeated surveys come to ask them all.
	nearMetros, spreadMetros, randomMetros = 12, 12, 8
)

// A clue is what one metro found. The subject is within km of it, unless that is 0.
type clue struct {
	km       float64
	conflict bool
}

// A search is for where one subject really is.
type search struct {
	metros []geo.Vec
	// measure has some metros time the subject, and returns a clue for each.
	measure func(metros []int) []clue

	asked    map[int]bool
	quickest int     // the metro of best
	best     float64 // the least km
	conflict bool
}

// run moves on to the metros around the quickest, and across its disc, for as long as that changes. Blame goes by the number of conflicts,
// so at the first it asks all.
func (s *search) run(listed geo.Vec) {
	s.asked = map[int]bool{}
	all := rand.Perm(len(s.metros))
	if len(all) <= everyMetro {
		s.ask(all)
		return
	}
	s.ask(slices.Concat(s.nearest(listed), all[:randomMetros]))
	s.ask(s.spread(all))
	for around := -1; !s.conflict && s.best > 0 && around != s.quickest; {
		around = s.quickest
		centre, chord := s.metros[around], geo.Chord(min(s.best, 2*geo.EarthRadiusKm))
		s.ask(s.nearest(centre))
		s.ask(s.spread(slices.DeleteFunc(slices.Clone(all), func(i int) bool { return s.metros[i].Gap(centre) > chord })))
	}
	if s.conflict {
		s.ask(all)
	}
}

// ask leaves out the metros that have been asked.
func (s *search) ask(metros []int) {
	var fresh []int
	for _, metro := range metros {
		if !s.asked[metro] {
			s.asked[metro] = true
			fresh = append(fresh, metro)
		}
	}
	for i, c := range s.measure(fresh) {
		s.conflict = s.conflict || c.conflict
		if c.km > 0 && (s.best == 0 || c.km < s.best) {
			s.quickest, s.best = fresh[i], c.km
		}
	}
}

func (s *search) nearest(at geo.Vec) []int {
	order := rand.Perm(len(s.metros))
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(s.metros[a].Gap2(at), s.metros[b].Gap2(at)) })
	return order[:nearMetros]
}

// spread takes each time the candidate that is farthest from those asked and those taken.
func (s *search) spread(candidates []int) (taken []int) {
	gaps := slices.Repeat([]float64{math.Inf(1)}, len(candidates))
	avoid := func(metro int) {
		for i, candidate := range candidates {
			gaps[i] = min(gaps[i], s.metros[candidate].Gap2(s.metros[metro]))
		}
	}
	for metro := range s.asked {
		avoid(metro)
	}
	for range min(spreadMetros, len(candidates)) {
		next := candidates[slices.Index(gaps, slices.Max(gaps))]
		taken = append(taken, next)
		avoid(next)
	}
	return taken
}
