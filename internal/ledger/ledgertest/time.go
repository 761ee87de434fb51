package ledgertest

import (
	"time"

	"regioncheck/internal/ledger"
)

// Now returns the ledger's time, once the client has heard of an epoch.
func Now(c *ledger.Client) ledger.Instant {
	for deadline := time.Now().Add(Patience); ; time.Sleep(time.Millisecond) {
		if now := c.Now(); now.Epoch != 0 || time.Now().After(deadline) {
			return now
		}
	}
}
