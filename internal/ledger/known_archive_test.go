//go:build known

package ledger_test

import (
	"testing"
	"time"

	"regioncheck/internal/base/simtest"
)

// This shows a bug that is open, so it fails. A script in lab/known plays it.
func TestLookUpsThatAreQuickEnoughAloneEndInTimeTogether(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		t.Helper()
		requireLookUpsInTime(t, 150*time.Millisecond)
	})
}
