package load

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link"
	"regioncheck/lab/link/linktest"
	"regioncheck/lab/run/scenario"
)

func TestABrowserShakesHandsAndIsNeverTimedShort(t *testing.T) {
	cluster, g := start(t)
	browser := denver
	browser.Transport = scenario.Browser
	var result Result
	play := func(p Prover) {
		cluster.Undisturbed(func() {
			var err error
			result, err = g.One(t.Context(), p)
			require.NoError(t, err)
			for _, m := range result.Verdict.Evidence.Measurements {
				assert.GreaterOrEqual(t, float64(m.RTTMicros), result.Check.Link(m.Verifier).InjectedUs)
			}
		})
	}
	play(browser)
	require.Len(t, result.Verdict.Evidence.Measurements, 5)
	path := g.path(browser.Position)
	for _, m := range result.Verdict.Evidence.Measurements {
		least := path.RoundTrip(cluster.Fleet.Find(m.Verifier)) + path.Flight(15)
		assert.GreaterOrEqual(t, m.RTTMicros, least.Microseconds(), "a real browser adds 15 km or more")
	}
	farTrip := link.Millis(path.RoundTrip(cluster.Fleet.Find("ict-1")))
	assert.Greater(t, result.Check.Link("ict-1").ProbeMs-result.Check.IssuedMs, 3.49*farTrip, "three round trips, and the hello's way")
	assert.GreaterOrEqual(t, result.Check.Answers[0].SentMs-result.Check.IssuedMs, result.Check.FlightMs)

	cluster.Fleet.SetCut("slc-1", true)
	play(browser)
	assert.Len(t, result.Verdict.Evidence.Measurements, 4)

	browser.Kind, browser.Position.Lat = "outside", 41.14
	play(browser)
	assert.Len(t, result.Verdict.Evidence.Measurements, 4)
	assert.NotEqual(t, api.Confirmed, result.Verdict.Outcome)
}

func TestABrowserIsProvableOnlyWithRoomForItsSlowAnswers(t *testing.T) {
	_, g := start(t)
	var checks []history.Check
	for lat := 39.75; lat < 41; lat += 0.02 {
		native := history.Check{Kind: history.Honest, Region: denver.Region, Lat: lat, Lon: denver.Position.Lon}
		browser := native
		browser.Browser = true
		checks = append(checks, native, browser)
	}
	g.MarkProvable(checks)
	provable := map[bool]int{}
	for _, check := range checks {
		if check.Provable {
			provable[check.Browser]++
		}
	}
	assert.Positive(t, provable[true])
	assert.Less(t, provable[true], provable[false])
}

func TestAPreparedBrowserUsesItsConnectionsAndAnotherShakesHands(t *testing.T) {
	_, g := start(t)
	for more, prepared := range map[string]bool{`, "prepare_seconds": 0.5`: true, "": false} {
		checks, err := g.Run(t.Context(), Plan{Scenario: scenarioOf(t, 0.6, inColorado+`"transport": "browser"`+more)})
		require.NoError(t, err)
		require.NotEmpty(t, checks)
		for _, c := range checks {
			require.NotNil(t, c.Verdict())
			assert.GreaterOrEqual(t, c.IssuedMs, c.StartMs)
			assert.Equal(t, prepared, c.Prepared-c.Unused >= api.MinVerifiers, "%d prepared, %d unused", c.Prepared, c.Unused)
			for _, l := range c.Links {
				assert.True(t, prepared || l.ProbeMs-c.IssuedMs >= 3*l.InjectedUs/1000, "a handshake takes three round trips")
			}
		}
	}
}

func TestAReturningBrowserNeedsNoHandshakeOnceItsVerifiersHaveKeptAConnection(t *testing.T) {
	t.Parallel()
	cluster := linktest.Start(t)
	plan := Plan{Scenario: scenarioOf(t, 0.6, inColorado+`"transport": "browser", "returning": 1`)}
	var g *Generator
	// The flight is worked out from the map's delays alone, so a busy machine does not change it.
	play := func() (measured, withHandshake int) {
		checks, err := g.Run(t.Context(), plan)
		require.NoError(t, err)
		for _, c := range checks {
			if require.NotNil(t, c.Verdict()); len(c.Links) == 0 {
				continue
			}
			far := slices.MaxFunc(c.Links, func(a, b history.Link) int { return cmp.Compare(a.InjectedUs, b.InjectedUs) })
			if measured++; c.FlightMs > 5*far.InjectedUs/1000 {
				withHandshake++
			}
		}
		return measured, withHandshake
	}
	untilMeasured(t, "no browser shook hands, though no verifier had said that it keeps connections", func() bool {
		g = generatorFor(t, cluster)
		_, withHandshake := play()
		return withHandshake > 0
	})
	untilMeasured(t, "no check was measured", func() bool {
		measured, withHandshake := play()
		assert.True(t, measured == 0 || 2*withHandshake < measured, "%d of %d shook hands", withHandshake, measured)
		return measured > 0
	})
}
