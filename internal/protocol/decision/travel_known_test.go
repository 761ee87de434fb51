//go:build known

package decision_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
)

func TestKnownAFakedDeviceStandsInForEarlierTiming(t *testing.T) {
	doubts := doubtsOf(proves(0, newark), says(1, newark, 5), proves(2, denver), proves(3, denver))
	require.Equal(t, api.DoubtImpossibleTravel, doubts[2])
	knowntest.Fails(t, "faked-device-clears-timed-travel", func(t require.TestingT) { require.Equal(t, api.DoubtImpossibleTravel, doubts[3]) })
}
