//go:build known

package roster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownALossWithinTheCoordinatorsRoundTripCounts(t *testing.T) {
	held := afterLoss(t, 7*ms, 40*ms, true)
	knowntest.Fails(t, "loss-within-a-round-trip", func(t require.TestingT) { require.NotEmpty(t, held) })
}
