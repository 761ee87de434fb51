//go:build known

package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

// The slow provers fit the ledger, and the other tenant gives it no work at all.
func TestKnownChallengesThatAreNeverSubmittedHoldBackAnotherTenantsSlowProvers(t *testing.T) {
	admitted := func(others ...*flow) float64 {
		slow := &flow{tenant: "northline", rate: steady(0, 60, 1200), hold: 5 * time.Second}
		s := sim{link: 2000, seconds: 60, flows: append(others, slow)}
		s.run()
		return slow.admittedShare(20, 60)
	}
	require.Greater(t, admitted(), 0.99)
	beside := admitted(&flow{tenant: "eastline", rate: steady(20, 60, 5000), abandons: true})
	knowntest.Fails(t, "unsubmitted-hold-others-back", func(t require.TestingT) { require.Greater(t, beside, 0.99) })
}
