package load

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/lab/check/history"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

func scenarioOf(t *testing.T, seconds float64, stream string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, `{"seconds": %g, "load": [{"tenant": "t", %s}]}`, seconds, stream))
	require.NoError(t, err)
	return s
}

func crowdOf(t *testing.T, stream string) *crowd {
	t.Helper()
	crowds, err := newCrowds(scenarioOf(t, 1, stream))
	require.NoError(t, err)
	return crowds[0]
}

func TestArrivalsArePoissonAtTheStreamsRate(t *testing.T) {
	c := crowdOf(t, `"rate": [[0, 0], [10, 4000], [20, 4000]], "hint": 0.9, "resubmit": 0.2, "cheaters": {"delay": 0.1, "forge": 0.05}`)
	var early, level, longGaps, all, hints, resubmits float64
	kinds := map[string]float64{}
	var last time.Duration
	for a := range c.arrivals(20, 0.5) {
		require.GreaterOrEqual(t, a.at, last)
		switch {
		case a.at < 5*time.Second:
			early++
		case a.at > 10*time.Second:
			if level++; a.at-last > 500*time.Microsecond {
				longGaps++
			}
		}
		if all++; a.hint {
			hints++
		}
		if a.resubmit {
			resubmits++
		}
		kinds[a.member.kind]++
		last = a.at
	}
	assert.InEpsilon(t, 2500, early, 0.06)
	assert.InEpsilon(t, 20000, level, 0.03)
	assert.InDelta(t, 1/math.E, longGaps/level, 0.015)
	assert.InDeltaSlice(t, []float64{0.9, 0.2, 0.1, 0.05}, []float64{hints / all, resubmits / all, kinds["delay"] / all, kinds["forge"] / all}, 0.01)
	for range crowdOf(t, `"rate": [[0, 0]]`).arrivals(20, 1) {
		t.Fatal("a check arrived at a rate of 0")
	}
}

func TestZipfFavoursTheFirstRanks(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	const n, draws = 50, 1_000_000
	for _, skew := range []float64{0, 0.8, 1} {
		counts, total := make([]float64, n+1), 0.0
		for range draws {
			counts[ZipfAt(rng.Float64(), n, skew)]++
		}
		for rank := 1; rank <= n; rank++ {
			total += math.Pow(float64(rank), -skew)
		}
		for rank := 1; rank <= n; rank++ {
			assert.InEpsilon(t, math.Pow(float64(rank), -skew)/total, counts[rank]/draws, 0.1, "skew %g, rank %d", skew, rank)
		}
	}
}

func TestSubjectsKeepTheirPositions(t *testing.T) {
	for stream, subjects := range map[string]int{
		`"rate": [[0, 1]], "subjects": 40, "cheaters": {"outside": 0.2}`: 40,
		`"rate": [[0, 1]], "from": "sites", "regions": {"CH": 1}`:        160,
	} {
		c, rng := crowdOf(t, stream), rand.New(rand.NewPCG(1, 1))
		seen, misplaced := map[string]Prover{}, 0
		for range 4000 {
			p := c.prover(c.draw(rng))
			r, err := world.Region(p.Region)
			require.NoError(t, err)
			require.Equal(t, p.Kind == history.Honest, r.Contains(p.Position))
			if before, ok := seen[p.Subject]; ok {
				require.Equal(t, before, p)
			} else if p.Kind != "outside" {
				if seen[p.Subject] = p; p.Kind == history.Misplaced {
					misplaced++
				}
			}
		}
		assert.Len(t, seen, subjects)
		assert.Equal(t, subjects == 160, misplaced == 10)
	}
}

func TestRegionsOfAScenario(t *testing.T) {
	ids, err := Regions(scenarioOf(t, 1, `"rate": [[0, 1]]`))
	require.NoError(t, err)
	assert.Len(t, ids, 14)
	for stream, want := range map[string]string{
		`"regions": {"US-XX": 1}`:                  "no region",
		`"regions": {"DE": 1}`:                     "no towns",
		`"from": "sites", "regions": {"US-OH": 1}`: "no servers",
	} {
		_, err := Regions(scenarioOf(t, 1, `"rate": [[0, 1]], `+stream))
		assert.ErrorContains(t, err, want)
	}
}

func TestAShareOfTheSubjectsHasPhonesKeys(t *testing.T) {
	c := crowdOf(t, `"rate": [[0, 1]], "p256": 0.2`)
	phones := 0
	for number := range 5000 {
		m := member{kind: history.Honest, number: number}
		p := c.prover(m)
		require.Equal(t, p, c.prover(m), "a subject keeps its key")
		if (&check{Prover: p}).key(p.Subject).Form.IsP256() {
			phones++
		}
	}
	assert.InDelta(t, 1000, phones, 100)
}

func TestTenantsAreUnevenAndKeepToFewHosts(t *testing.T) {
	const hosts = 14
	s, err := scenario.Load("many-tenants")
	require.NoError(t, err)
	require.Len(t, s.Tenants(), 200)
	crowds, err := newCrowds(s)
	require.NoError(t, err)
	c, checks, backends := crowds[0], map[string]int{}, map[string]bool{}
	for a := range c.arrivals(s.Seconds, 0.01) {
		tenant := c.prover(a.member).Tenant
		checks[tenant]++
		backends[fmt.Sprint(tenant, " on ", int(c.place(a.member)*hosts))] = true
	}
	assert.Len(t, checks, c.stream.Tenants)
	assert.Greater(t, checks["ohio-1"], 10*checks["ohio-60"])
	assert.Less(t, len(backends), c.stream.Tenants+hosts)
}
