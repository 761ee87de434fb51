package coordinator

import (
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
)

// now returns the ledger's time, if it is fit to date a challenge. A token that is dated tomorrow would pass a gate tomorrow.
func (c *Coordinator) now() (ledger.Instant, error) {
	now := c.Ledger.Now()
	if now.Epoch == 0 {
		return now, web.Unavailable("the ledger is setting its time")
	}
	if _, err := c.Roster.NoLater(now.Ms); err != nil {
		return now, web.Unavailable(err.Error())
	}
	return now, nil
}
