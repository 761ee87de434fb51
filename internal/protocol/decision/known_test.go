//go:build known

package decision_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
)

func TestKnownAFakedDeviceCanAverageNearlyTwiceTheLimit(t *testing.T) {
	var steps []step
	for at := int64(0); at <= 3600; at += 20 {
		steps = append(steps, north(at, 1.9*api.TravelKmh*float64(at)/3600, 0.02))
	}
	require.Contains(t, doubtsOf(steps[0], steps[len(steps)-1]), api.DoubtImpossibleTravel)
	knowntest.Fails(t, "checks-that-pass-walk-the-origin", func(t require.TestingT) {
		require.Contains(t, doubtsOf(steps...), api.DoubtImpossibleTravel)
	})
}
