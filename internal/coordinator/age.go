package coordinator

import (
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
)

// now returns the ledger's time, if it is fit to date a challenge.
func (c *Coordinator) now() (ledger.Instant, error) {
	now := c.Ledger.Now()
	if now.Epoch == 0 {
		return now, web.Unavailable("the ledger is setting its time")
	}
	return now, nil
}
