package load

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link/linktest"
	"regioncheck/lab/world"
)

const inColorado = `"regions": {"US-CO": 1}, "rate": [[0, 100]], `

var denver = Prover{Tenant: "t", Region: "US-CO", Subject: "ann", Kind: history.Honest, Position: geo.Point{Lat: 39.74, Lon: -104.99}}

func start(t *testing.T) (*linktest.Cluster, *Generator) {
	t.Helper()
	t.Parallel()
	cluster := linktest.Start(t)
	return cluster, generatorFor(t, cluster)
}

func generatorFor(t *testing.T, cluster *linktest.Cluster) *Generator {
	t.Helper()
	g, err := New(Config{
		Fleet: cluster.Fleet, Slow: linktest.Slow, URLs: []string{cluster.URL, cluster.URL}, RootCAs: cluster.Roots,
		APIKeys: map[string]string{"t": "key"},
	})
	require.NoError(t, err)
	t.Cleanup(g.Close)
	return g
}

// untilMeasured repeats a load until it succeeds. Verifiers that a busy machine has stalled rightly measure nothing for a while.
func untilMeasured(t *testing.T, failure string, play func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !play(); {
		require.True(t, time.Now().Before(deadline), failure)
	}
}

func TestRunRecordsWhatTheClusterSaid(t *testing.T) {
	cluster, g := start(t)
	s := scenarioOf(t, 1, inColorado+`"hint": 0.5, "resubmit": 0.3, "hold_seconds": 0.1, "subjects": 20, "cheaters": {"replay": 0.1, "relay": 0.1}`)
	healed := make(chan struct{})
	began := time.Now()
	time.AfterFunc(2*time.Second, func() { close(healed) })
	checks, err := g.Run(t.Context(), Plan{Scenario: s, Start: began, Healed: healed})
	require.NoError(t, err)
	g.MarkProvable(checks)

	require.InDelta(t, 100, len(checks), 30)
	keys, resubmitted := map[string]string{}, 0
	for _, c := range checks {
		ask, _ := cluster.Asked(c.Challenge)
		require.Equal(t, c.Hint, ask.Hint != nil)
		if c.Hint && c.Kind == history.Honest {
			assert.LessOrEqual(t, geo.DistanceKm(geo.Point(*ask.Hint), geo.Point{Lat: c.Lat, Lon: c.Lon}), 1.0)
		}
		if key, ok := keys[ask.Subject]; ok {
			assert.Equal(t, key, ask.SubjectKey)
		}
		keys[ask.Subject] = ask.SubjectKey

		saved := cluster.Saved(c.Challenge)
		for _, a := range c.Answers {
			assert.Equal(t, []any{string(saved.Outcome), saved.Seq}, []any{a.Outcome, a.Seq})
			assert.True(t, slices.IsSorted([]float64{c.StartMs, c.StartMs + c.LateMs, c.IssuedMs, a.SentMs - 100, a.GotMs - 100}), "%+v", c)
		}
		if len(c.Answers) > 1 {
			resubmitted++
			require.Len(t, c.Answers, 4)
			assert.GreaterOrEqual(t, c.Answers[3].SentMs, 2000.0)
		}
		assert.False(t, c.Provable && c.Kind != history.Honest)
	}
	assert.InDelta(t, 30, resubmitted, 15)

	untilMeasured(t, "no provable check was confirmed", func() bool {
		checks, err := g.Run(t.Context(), Plan{Scenario: scenarioOf(t, 0.2, inColorado+`"hint": 0.5`)})
		require.NoError(t, err)
		g.MarkProvable(checks)
		return slices.ContainsFunc(checks, func(c history.Check) bool { return c.Provable && cluster.Saved(c.Challenge).Outcome == api.Confirmed })
	})
}

func TestSharesAddUpToTheWhole(t *testing.T) {
	cluster, g := start(t)
	cluster.Intercept = func(*http.Request) *api.Problem { return api.RetryLater(api.CodeOverloaded, time.Second, "full") }
	s := scenarioOf(t, 0.5, inColorado+`"cheaters": {"outside": 0.3}`)
	play := func(share func(context.Context, int) (Share, error)) (seen [][3]float64) {
		checks, err := g.Run(t.Context(), Plan{Scenario: s, Scale: 2, Share: share})
		require.NoError(t, err)
		require.NotEmpty(t, checks)
		for _, c := range checks {
			require.Empty(t, c.Challenge)
			require.Len(t, c.Answers, 1, "told retry-later at the ask, a prover stops")
			require.Equal(t, []any{history.RetryLater, "overloaded", 1000.0}, []any{c.Answers[0].Outcome, c.Answers[0].Reason, c.Answers[0].RetryAfterMs})
			seen = append(seen, [3]float64{c.StartMs, c.Lat, c.Lon})
		}
		return seen
	}
	dealt := [][]Share{{{0, 0.2}, {0.2, 0.5}, {0.5, 1}}, {{0, 0.6}, {0.6, 0.7}, {0.7, 1}}}
	of := func(host int) func(context.Context, int) (Share, error) {
		return func(_ context.Context, period int) (Share, error) { return dealt[period][host], nil }
	}
	assert.ElementsMatch(t, play(nil), slices.Concat(play(of(0)), play(of(1)), play(of(2))))
	_, err := g.Run(t.Context(), Plan{Scenario: s, Share: func(context.Context, int) (Share, error) { return Share{}, assert.AnError }})
	assert.ErrorIs(t, err, assert.AnError, "checks that it cannot know of are never left out")
}

func TestSubmissionIsRepeatedUntilAVerdictOrARefusal(t *testing.T) {
	cluster, g := start(t)
	var submissions atomic.Int32
	cluster.Intercept = func(r *http.Request) *api.Problem {
		if r.URL.Path != "/v1/verdicts" {
			return nil
		}
		switch submissions.Add(1) {
		case 1, 2: // both coordinators
			panic(http.ErrAbortHandler)
		case 3:
			return api.RetryLater(api.CodeOverloaded, time.Millisecond, "full")
		case 4:
			return nil
		}
		return api.Refuse(api.CodeExpired, "too late")
	}
	outcomes := func(result Result) (all []string) {
		for _, a := range result.Check.Answers {
			all = append(all, a.Outcome)
		}
		return all
	}
	result, err := g.One(t.Context(), denver)
	require.NoError(t, err)
	assert.Equal(t, []string{history.Lost, history.RetryLater, string(result.Verdict.Outcome)}, outcomes(result))
	assert.True(t, result.Check.Provable)

	onTheBorder := denver
	onTheBorder.Position.Lat = 40.99
	result, err = g.One(t.Context(), onTheBorder)
	require.NoError(t, err)
	assert.Equal(t, []string{history.Refused}, outcomes(result))
	assert.Nil(t, result.Verdict)
	assert.False(t, result.Check.Provable)
}

func TestRunStopsWithItsContextOrALabFailure(t *testing.T) {
	_, g := start(t)
	s := scenarioOf(t, 1000, inColorado+`"hold_seconds": 1000`)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := g.Run(ctx, Plan{Scenario: s})
	require.ErrorIs(t, err, context.DeadlineExceeded)

	s.Load[0].Tenant = "stranger"
	_, err = g.Run(t.Context(), Plan{Scenario: s})
	require.ErrorContains(t, err, "no API key")
}

func TestRunStopsWhileAChallengeThatIsToBeResubmittedIsMeasured(t *testing.T) {
	cluster, g := start(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var asks atomic.Int32
	cluster.Intercept = func(*http.Request) *api.Problem {
		if asks.Add(1) == 20 {
			cancel()
		}
		return nil
	}
	_, err := g.Run(ctx, Plan{Scenario: scenarioOf(t, 1000, inColorado+`"resubmit": 1, "hint": 1`)})
	require.ErrorIs(t, err, context.Canceled)
}

func TestTheTripToTheBackendCountsInTheWaitAndTheFlight(t *testing.T) {
	_, g := start(t)
	newYork := geo.Point{Lat: 40.71, Lon: -74.01}
	checks, err := g.Run(t.Context(), Plan{Scenario: scenarioOf(t, 0.2, inColorado+`"backend": [40.71, -74.01]`)})
	require.NoError(t, err)
	require.NotEmpty(t, checks)
	for _, c := range checks {
		tripMs := linktest.Slow * 2 * geo.DistanceKm(newYork, geo.Point{Lat: c.Lat, Lon: c.Lon}) / world.FibreKmPerMs
		assert.Greater(t, c.FlightMs, tripMs)
		assert.Greater(t, c.FirstSentMs()-c.IssuedMs, c.FlightMs-0.01)
	}
}

func TestOnlyAFaultThatSpoilsTheProofExcusesACheck(t *testing.T) {
	cluster, g := start(t)
	faults := []history.Fault{{FromMs: 0, ToMs: 30, Do: "kill", Node: "replica-1"}}
	for i := range cluster.Fleet.Len() {
		id := cluster.Fleet.At(i).ID
		faults = append(faults, history.Fault{FromMs: 10, ToMs: 20, Do: "pause", Node: id}, history.Fault{FromMs: 20, ToMs: 30, Do: "block_probes", Node: id})
	}
	var checks []history.Check
	for _, due := range []float64{5, 15, 25} {
		checks = append(checks, history.Check{Kind: history.Honest, Region: "US-CO", Lat: 39.74, Lon: -104.99, StartMs: due})
	}
	g.MarkProvable(checks, faults...)
	for i, want := range [][2]bool{{true, false}, {true, true}, {false, false}} {
		assert.Equal(t, want, [2]bool{checks[i].Provable, checks[i].NeedsFaulty}, i)
	}
}
