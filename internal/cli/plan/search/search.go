package search

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"

	"regioncheck/internal/base/parallel"
)

const (
	// mostCopies bounds the cores in use, each of which needs a copy of the fleet.
	mostCopies = 8
	// batch is how many attempts are made on one fleet before their changes are applied.
	batch = 48
	// leastGain is more than rounding can add up to.
	leastGain = 1e-7
)

// searcher keeps copies of one fleet alike. Every attempt has its own seed, so the result does not depend on how many
// copies there are.
type searcher struct {
	*fleet // the first copy, for reading
	copies []*fleet
	terms
	attempts uint64
}

// Solve returns the best fleet that it finds. It calls progress after each round.
//
// A round opens more metros than are allowed, repairs the fleet around them, and closes those that are missed least.
// Verifiers are not counted meanwhile but priced, at what the last one within the budget gained.
func Solve(ctx context.Context, p *Problem, progress func(round int)) ([]Verifier, error) {
	s := newSearcher(newModel(p))
	s.fit()
	best, bestScore := s.members, s.score()
	for round := range p.Rounds {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		// The first rounds change the most.
		left := 1 - float64(round)/float64(p.Rounds)
		s.open(1 + int(float64(p.Metros)/10*left*left))
		s.repair(4)
		s.closeMetros()
		s.repair(4)
		s.fit()
		if score := s.score(); score > bestScore {
			best, bestScore = s.members, score
		}
		progress(round + 1)
	}
	return best, nil
}

func newSearcher(m *model) *searcher {
	s := &searcher{copies: make([]*fleet, min(runtime.GOMAXPROCS(0), mostCopies))}
	s.terms = terms{price: 0.05 / float64(m.Verifiers), metros: m.Metros}
	parallel.Each(s.copies, func(_ int, f **fleet) {
		*f = newFleet(m)
		metros := map[string]int32{}
		for i, site := range m.Sites {
			if site.Metro == "" {
				continue
			}
			if _, known := metros[site.Metro]; !known {
				metros[site.Metro] = int32(len(metros))
			}
			(*f).add(Verifier{int32(i), metros[site.Metro]})
			(*f).commit()
		}
	})
	s.fleet = s.copies[0]
	return s
}

// tryAll makes n attempts on the fleet as it is, and returns their changes, the best first.
func (s *searcher) tryAll(n int, draw func(i int, f *fleet, rng *rand.Rand) attempt) []change {
	idle := make(chan *fleet, len(s.copies))
	for _, f := range s.copies {
		idle <- f
	}
	changes := make([]change, n)
	parallel.AtMost(len(s.copies), changes, func(i int, c *change) {
		f, rng := <-idle, rand.New(rand.NewPCG(s.Seed, s.attempts+uint64(i)))
		*c = f.try(draw(i, f, rng), s.terms, rng)
		idle <- f
	})
	s.attempts += uint64(n)
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(b.gain, a.gain) })
	return changes
}

// applyAll makes each change in turn that still gains more than least, until done.
func (s *searcher) applyAll(changes []change, least func(change) float64, done func(*fleet) bool) {
	parallel.Each(s.copies, func(_ int, f **fleet) {
		for _, c := range changes {
			if done(*f) {
				return
			}
			if c.gain > least(c) {
				(*f).apply(c, s.terms, least(c))
			}
		}
	})
}

func anyGain(change) float64 { return leastGain }

// asPromised allows for what the changes before it took from a change, if that is little.
func asPromised(c change) float64 { return c.gain - math.Abs(c.gain)/4 - leastGain }

// open adds up to n metros beyond the limit, or up to it.
func (s *searcher) open(n int) {
	s.terms.metros = min(s.Metros, s.fleet.metros+batch/8) + n
	changes := s.tryAll(batch, func(_ int, f *fleet, rng *rand.Rand) attempt { return f.drawOpening(rng) })
	s.applyAll(changes, func(c change) float64 { return max(leastGain, asPromised(c)) }, func(f *fleet) bool { return f.metros >= s.terms.metros })
	s.terms.metros = max(s.fleet.metros, s.Metros)
}

func (s *searcher) repair(batches int) {
	for i := 0; i < batches && len(s.members) > 0; i++ {
		changes := s.tryAll(batch, func(_ int, f *fleet, rng *rand.Rand) attempt { return f.drawRepair(rng) })
		s.applyAll(changes, anyGain, func(*fleet) bool { return false })
	}
}

// shed removes the groups of verifiers that are missed least, until done. It returns what the last one lost.
func (s *searcher) shed(group func(Verifier) int32, done func(*fleet) bool) {
	for !done(s.fleet) {
		groups := map[int32][]int32{}
		for _, v := range s.members {
			groups[group(v)] = append(groups[group(v)], v.Site)
		}
		keys := slices.Sorted(maps.Keys(groups))
		changes := s.tryAll(len(keys), func(i int, _ *fleet, _ *rand.Rand) attempt { return attempt{remove: groups[keys[i]]} })
		if math.IsInf(changes[0].gain, -1) {
			return // all are kept
		}
		s.applyAll(changes[:len(changes)/4+1], asPromised, done)
	}
}

func (s *searcher) closeMetros() {
	s.shed(func(v Verifier) int32 { return v.Metro }, func(f *fleet) bool { return f.metros <= s.Metros })
	s.terms.metros = s.Metros
}

// fit brings the fleet within the limits, spends what is left of the budget, and corrects the price.
func (s *searcher) fit() {
	s.closeMetros()
	price := s.price * math.Exp(min(max(float64(len(s.members)-s.Verifiers)/20, -0.3), 0.3))
	s.price = 0
	s.shed(func(v Verifier) int32 { return v.Site }, func(f *fleet) bool { return len(f.members) <= s.Verifiers })
	if len(s.members) < s.Verifiers {
		changes := s.tryAll(2*batch, func(i int, f *fleet, rng *rand.Rand) attempt {
			if len(f.members) > 0 && (f.metros == s.Metros || i%2 == 0) {
				return attempt{around: &f.sites[f.members[rng.IntN(len(f.members))].Site].at, most: 1}
			}
			return attempt{first: f.drawOpening(rng).first, most: 1}
		})
		s.applyAll(changes, func(c change) float64 { return max(leastGain, asPromised(c)) }, func(f *fleet) bool { return len(f.members) >= s.Verifiers })
	}
	s.price = price
}
