//go:build known

package verifier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/protocol/wire"
)

func TestKnownPausesThatStopTheCycleCounterTooShortenATrip(t *testing.T) {
	report := measureAcrossPauses(t, 37*ms, true)
	require.Equal(t, wire.Measured, report.Status)
	knowntest.Fails(t, "clock-catches-up", func(t require.TestingT) { require.GreaterOrEqual(t, report.RTT, 37*ms) })
}
