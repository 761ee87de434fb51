package state

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// atLeast is the exact chance of so many hits or more.
func atLeast(hits, tries int, chance float64) (sum float64) {
	logFactorial := func(n int) float64 {
		value, _ := math.Lgamma(float64(n + 1))
		return value
	}
	for k := hits; k <= tries; k++ {
		sum += math.Exp(logFactorial(tries) - logFactorial(k) - logFactorial(tries-k) + float64(k)*math.Log(chance) + float64(tries-k)*math.Log1p(-chance))
	}
	return sum
}

func TestTheBoundOnMovedDataHoldsAndOnlyCleanSlotsLowerIt(t *testing.T) {
	for _, slots := range []int{1, 24, 576} {
		last := 1000
		for clean := 1; clean <= slots; clean++ {
			bound := UnnoticedPerMille(slots, clean)
			require.LessOrEqual(t, bound, last)
			require.GreaterOrEqual(t, UnnoticedPerMille(slots+1, clean), bound)
			// The chance of a clean slot is worked out here from the probes, apart from cleanChance.
			cleanSlot := moving(float64(bound)/1000, 2).points[0][-1]
			require.LessOrEqual(t, atLeast(clean, slots, cleanSlot), 0.01, "%d of %d", clean, slots)
			last = bound
		}
	}
	var inADay []int
	for _, clean := range []int{576, 559, 467, 403, 12, 0} {
		inADay = append(inADay, UnnoticedPerMille(576, clean))
	}
	assert.Equal(t, []int{2, 4, 8, 11, 62, 1000}, inADay, "docs/data.md gives these")
}
