//go:build known

package removal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/ledgertest"
)

func TestKnownACheckThatEndsDuringAnErasureKeepsTheErasedPlaceUntilTheFinish(t *testing.T) {
	// wholeAt counts the verdicts that are left whole, of one that is erased and one that has it as its origin.
	wholeAt := func(active version.Cluster) int {
		c := ledgertest.StartAt(t, 1, active).Client()
		r := newRigOn(t, c, c)
		r.overtake(t)
		erasure, err := r.eraser.Erase(t.Context(), "ann")
		require.NoError(t, err)
		require.NotZero(t, erasure.Verdicts)
		return r.whole(t, "ann")
	}
	require.Zero(t, wholeAt(version.V3))
	whole := wholeAt(version.V2)
	knowntest.Fails(t, "erased-place-returns", func(t require.TestingT) { require.Zero(t, whole) })
}
