package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/geo"
	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/load"
)

// One set cannot serve all of New York, and the one for checks with no hint leaves much of Queens out.
func TestOnlyACheckWithNoHintGetsASecondLook(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, sandbox.Config{
		Verifiers: []string{"nyc-?", "alb-[12]", "syr-[12]", "buf-[12]", "yul-1"}, Regions: []string{"US-NY"}, Slow: 40,
	})
	// A busy machine can stall the verifiers for the whole of one round.
	for deadline := time.Now().Add(time.Minute); confirmedBySecondLooks(t, lab) == 0; time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no second look was confirmed")
	}
}

func confirmedBySecondLooks(t *testing.T, lab *labtest.Lab) (won int) {
	t.Helper()
	checks := make([]history.Check, 60)
	parallel.AtMost(20, checks, func(i int, check *history.Check) {
		result, err := lab.Provers.One(t.Context(), load.Prover{
			Tenant: sandbox.Tenant, Region: "US-NY", Subject: fmt.Sprint(i), Kind: history.Honest, Hint: i%4 == 0,
			Position: geo.Point{Lat: 40.68, Lon: -73.8 + 1e-4*float64(i)},
		})
		assert.NoError(t, err)
		*check = result.Check
	})
	for _, c := range checks {
		if first := c.FirstLook; first != nil {
			assert.False(t, c.Hint)
			assert.NotEqual(t, first.Challenge, c.Challenge)
			assert.Equal(t, history.Inconclusive, first.Verdict().Outcome)
			assert.Equal(t, first.StartMs, c.StartMs, "the wait counts from the first ask")
			if c.Verdict().Outcome == history.Confirmed {
				won++
			}
		}
	}
	return won
}
