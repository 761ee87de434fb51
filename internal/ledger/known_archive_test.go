//go:build known

package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
)

// This shows a bug that is open, so it fails. A script in lab/known plays it.
func TestLookUpsThatAreQuickEnoughAloneEndInTimeTogether(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c, old := packInASlowArchive(t, 150*time.Millisecond)
		require.EqualValues(t, 64*5, floodWithLookUps(t, c, old, 5))
	})
}
