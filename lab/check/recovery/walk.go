package main

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
)

const walkSteps = 120

// wander makes random runs, which go much deeper than an exhaustive search. It returns the harmful one with the lowest seed.
func (m *model) wander(least harm) result {
	var next, states atomic.Int64
	var mu sync.Mutex
	lowest := int64(m.walks)
	var all sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		all.Go(func() {
			for seed := next.Add(1) - 1; seed < int64(m.walks); seed = next.Add(1) - 1 {
				r := m.walk(seed, least, false)
				states.Add(int64(r.states))
				if r.found != nil {
					next.Store(int64(m.walks))
					mu.Lock()
					lowest = min(lowest, seed)
					mu.Unlock()
				}
			}
		})
	}
	all.Wait()
	var r result
	if lowest < int64(m.walks) {
		r = m.walk(lowest, least, true)
	}
	r.states = int(states.Load())
	return r
}

// walk gives each kind of step and each node a speed for the whole run, since most faults need something to be very slow.
// Of the steps that are possible, it takes the one that draws the shortest wait.
func (m *model) walk(seed int64, least harm, describe bool) (r result) {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	slowness := func() float64 { return float64(int(1) << random.IntN(7)) }
	var replicas [maxReplicas]float64
	var coordinators [maxCoordinators]float64
	kinds := map[string]float64{}
	starts := m.starts()
	at := starts[random.IntN(len(starts))]
	if describe {
		r.steps = []string{m.describeStart(&at)}
	}
	for ; r.states < walkSteps; r.states++ {
		if r.states == 0 || random.IntN(15) == 0 { // Now and then others become the slow ones.
			for i := range replicas {
				replicas[i] = slowness()
				coordinators[i%maxCoordinators] = slowness()
			}
		}
		from, shortest := at, 0.0
		var taken step
		m.moves(&from, func(how step, s *state) {
			if *s == from {
				return
			}
			if kinds[how.text] == 0 {
				kinds[how.text] = slowness()
			}
			wait := random.ExpFloat64() * kinds[how.text] * how.slowness(&replicas, &coordinators)
			if shortest == 0 || wait < shortest {
				at, taken, shortest = *s, how, wait
			}
		})
		if shortest == 0 {
			break
		}
		if describe {
			r.steps = append(r.steps, m.describe(taken, &at))
		}
		if at.harm() >= least {
			r.found = &at
			break
		}
	}
	return r
}

// slowness is that of the node which the step waits for. Steps that spend a bound are held back, or they would all come first.
func (how step) slowness(replicas *[maxReplicas]float64, coordinators *[maxCoordinators]float64) float64 {
	switch {
	case how.spends:
		return 200
	case how.text[:3] == "{c}":
		return coordinators[how.c]
	case how.text[:3] == "{p}" || how.text[len(how.text)-3:] == "{p}":
		return replicas[how.p]
	}
	return 1
}
