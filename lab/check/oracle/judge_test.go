package oracle_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/lab/check/oracle"
)

var (
	cases = flag.Int("cases", 150_000, "how many cases to judge")
	seed  = flag.Uint64("seed", 1, "the seed of the cases")
)

// A batch is one region's cases. It depends only on the seed and its number.
const batchSize = 1000

func TestJudgeAgainstOracle(t *testing.T) {
	if testing.Short() {
		*cases /= 3
	}
	worldArenas := loadWorld(t)
	var mu sync.Mutex
	total := tally{}
	batches, ctx := errgroup.WithContext(t.Context())
	batches.SetLimit(runtime.GOMAXPROCS(0))
	for batch := 0; batch*batchSize < *cases && ctx.Err() == nil; batch++ {
		batches.Go(func() error {
			counts, err := runBatch(batch, worldArenas)
			mu.Lock()
			defer mu.Unlock()
			for name, n := range counts {
				total[name] += n
			}
			return err
		})
	}
	err := batches.Wait()
	for _, name := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%11d  %s", total[name], name)
	}
	require.NoError(t, err)

	// The judge must round away from a decision, and many cases here turn on centimetres. Those
	// are counted, but not held against it.
	for _, outcome := range []api.Outcome{api.Confirmed, api.Rejected} {
		can := total[string(outcome)+" by the oracle"]
		assert.Greater(t, can, *cases/20, "too few cases are %s", outcome)
		assert.LessOrEqual(t, total[string(outcome)+missedWithRoom], can/10_000, "the judge is too timid with %s", outcome)
	}
}

const missedWithRoom = " by the oracle alone, with 1 m to spare"

type tally map[string]int

func runBatch(batch int, worldArenas []*arena) (tally, error) {
	rng := rand.New(rand.NewPCG(*seed, uint64(batch)))
	a := worldArenas[batch/3%len(worldArenas)]
	if batch%3 != 0 {
		var err error
		if a, err = generateArena(rng); err != nil {
			return nil, fmt.Errorf("batch %d: %w", batch, err)
		}
	}
	counts := tally{}
	for i := range batchSize {
		t := a.drawTrial(rng)
		got, want, inside := t.judge(), t.Outcome(), a.shape.Contains(t.prover)
		if fault := t.fault(got, want, inside); fault != "" {
			return counts, fmt.Errorf("batch %d, case %d, in %s: %s\nprover %v\ncase %+v\njudge %+v, within %+v\nregion %.1000s",
				batch, i, a.name, fault, t.prover, t.Case, got, got.Within, a.geoJSON)
		}
		counts.add(t, got, want, inside)
	}
	return counts, nil
}

func (c tally) add(t *trial, got judge.Result, want api.Outcome, inside bool) {
	c["cases"]++
	if t.lied {
		c["cases with a lying verifier"]++
	}
	if !inside {
		c["provers outside"]++
		if t.Shape.Near(t.prover, 1.01*metre) {
			c["provers outside by at most 1 m"]++
		}
	}
	if want == api.Inconclusive {
		return
	}
	c[string(want)+" by the oracle"]++
	if got.Outcome != want {
		c[string(want)+" by the oracle alone"]++
		if t.outcomeWith(metre) == want && t.outcomeWith(-metre) == want {
			c[string(want)+missedWithRoom]++
		}
	}
}

// outcomeWith is the oracle's outcome when every disc is larger by km.
func (t *trial) outcomeWith(km float64) api.Outcome {
	c := t.Case
	c.Reports = slices.Clone(c.Reports)
	for i := range c.Reports {
		c.Reports[i].ErrorKm += km
	}
	return c.Outcome()
}

// fault says which promise the judge's result breaks, if any.
func (t *trial) fault(got judge.Result, want api.Outcome, inside bool) string {
	switch {
	case got.Outcome == api.Confirmed && !inside && (!t.lied || t.Policy.SurvivesLiar()):
		return "a prover outside was confirmed"
	case got.Outcome == api.Rejected && inside:
		return "a prover inside was rejected"
	case got.Outcome != api.Inconclusive && got.Outcome != want:
		return "the oracle says " + string(want)
	case got.Anchored && !t.Anchored():
		return "no disc is an anchor"
	case got.Within == nil && got.Outcome != api.Inconclusive:
		return "a decided outcome has no circle"
	case got.Within == nil, min(got.Within.RadiusKm, got.MaxKmOutside) >= geo.HalfTurnKm:
		return ""
	}

	// Points on the rims of discs show the oracle's own rounding.
	const rimKm = metre / 1000
	landmarks := t.Landmarks()
	for name, holds := range map[string]func(p oracle.Place, roundingKm float64) bool{
		"within": func(p oracle.Place, roundingKm float64) bool {
			return p.Km(oracle.Place(got.Within.Centre)) <= got.Within.RadiusKm+roundingKm
		},
		"max_km_outside": func(p oracle.Place, roundingKm float64) bool { return t.Shape.Near(p, got.MaxKmOutside+roundingKm) },
		"min_km_inside": func(p oracle.Place, roundingKm float64) bool {
			return got.Outcome != api.Confirmed || t.Shape.Deep(p, got.MinKmInside-roundingKm)
		},
	} {
		if (!t.lied || t.Policy.SurvivesLiar()) && !holds(t.prover, 0) {
			return name + " is false of the prover"
		}
		for _, corner := range landmarks {
			if !holds(corner, rimKm) {
				return fmt.Sprintf("%s is false of %v", name, corner)
			}
		}
		if !t.HoldsForCopies(func(p oracle.Place) bool { return holds(p, rimKm) }) {
			return name + " is false of some copies"
		}
	}
	return ""
}
