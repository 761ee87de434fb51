//go:build known

package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
)

// The leap fills the window, so a ceiling is set before the route is known.
func TestKnownARouteThatLeapsHoldsSavesBackForSomeRounds(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		late := lateOnALongerRoute(t, func(second int) int {
			if second < 8 {
				return 4
			}
			return 450
		})
		knowntest.Fails(t, "ceiling-takes-delay-for-a-queue", func(t require.TestingT) { require.Zero(t, late) })
	})
}
