//go:build known

package removal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownAVerdictThatOvertakesAnErasureKeepsAnErasedPlace(t *testing.T) {
	r := newRig(t)
	r.overtake(t)
	_, err := r.eraser.Erase(t.Context(), "ann")
	require.NoError(t, err)
	left := r.whole(t, "ann")
	knowntest.Fails(t, "erased-place-returns", func(t require.TestingT) { require.Zero(t, left) })
}
