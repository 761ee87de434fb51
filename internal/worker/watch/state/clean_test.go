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
	assert.Equal(t, []int{2, 4, 9, 11, 67, 1000}, inADay, "docs/data.md gives these")
}

// A host can end a row after any slot, with an edit or by asking for a statement then.
func TestTheBoundOnMovedDataHoldsForAHostThatStopsWhenItHasBeenLucky(t *testing.T) {
	for _, perMille := range []int{10, 50} {
		cleanSlot := moving(float64(perMille)/1000, 2).points[0][-1]
		stopped, going := 0.0, []float64{1} // by the number of clean slots
		for slots := 1; slots <= 576; slots++ {
			next := make([]float64, slots+1)
			for clean, chance := range going {
				next[clean] += chance * (1 - cleanSlot)
				next[clean+1] += chance * cleanSlot
			}
			for clean := slots; UnnoticedPerMille(slots, clean) <= perMille; clean-- {
				stopped += next[clean]
				next[clean] = 0
			}
			going = next
		}
		assert.LessOrEqual(t, stopped, 0.01, "with %d thousandths abroad", perMille)
	}
}
