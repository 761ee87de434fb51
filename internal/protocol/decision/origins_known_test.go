//go:build known

package decision_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
)

// A subject passes with vague positions in a ring, of which none implies another. An hour later it is 5 km out of reach of one.
func TestKnownAChainThatNeedsOverTwelveOriginsForgetsAPlace(t *testing.T) {
	const ringKm, accuracyKm, reachKm = 290, 300, 1211
	escapes := func(places int) (count int) {
		bearing := func(i int) float64 { return 2 * math.Pi * float64(i) / float64(places) }
		var ring []step
		for i := range places {
			s := says(0, toward(denver, bearing(i), ringKm), 500)
			s.Device.AccuracyKm, s.Within.RadiusKm = accuracyKm, 9000
			ring = append(ring, s)
		}
		require.NotContains(t, byRule7(ring...), doubted)
		for i := range places {
			away := says(3600, toward(denver, bearing(i)+math.Pi, accuracyKm-ringKm+reachKm+5), 500)
			if byRule7(append(slices.Clone(ring), away)...)[places] != doubted {
				count++
			}
		}
		return count
	}
	require.Zero(t, escapes(api.MaxOrigins))
	escaped := escapes(api.MaxOrigins + 1)
	knowntest.Fails(t, "checks-that-pass-walk-the-origin", func(t require.TestingT) { assert.Zero(t, escaped) })
}
