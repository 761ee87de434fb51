package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/coordinator/admit"
)

// A client that is refused everywhere tries no other coordinator.
func TestAHinderedCoordinatorRefusesOnlyForItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		everywhere := func(cause admit.Cause) bool { return r.refuse(admit.Refusal{Cause: cause}, 1).Everywhere }
		assert.True(t, everywhere(admit.LedgerBusy))
		r.ledger.slowDisk = true
		assert.False(t, everywhere(admit.LedgerBusy))
		assert.True(t, everywhere(admit.VerifiersBusy))
	})
}
