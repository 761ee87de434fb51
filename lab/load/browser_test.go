package load

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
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
	far := result.Check.Link("ict-1")
	assert.Greater(t, far.ProbeMs-result.Check.IssuedMs, 3.4*far.InjectedUs/1000, "three round trips, and the hello's way")
	assert.GreaterOrEqual(t, result.Check.Answers[0].SentMs-result.Check.IssuedMs, result.Check.FlightMs)

	cluster.Fleet.SetCut("slc-1", true)
	play(browser)
	assert.Len(t, result.Verdict.Evidence.Measurements, 4)

	browser.Kind, browser.Position.Lat = "outside", 41.14
	play(browser)
	assert.Len(t, result.Verdict.Evidence.Measurements, 4)
	assert.NotEqual(t, api.Confirmed, result.Verdict.Outcome)
}
