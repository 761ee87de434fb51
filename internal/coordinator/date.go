package coordinator

import (
	"cmp"

	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
)

// now returns the ledger's time, if it is fit to date a challenge.
func (c *Coordinator) now() (ledger.Instant, error) {
	now := c.Ledger.Now()
	if now.Epoch == 0 {
		return now, web.Unavailable("the ledger is setting its time")
	}
	return now, c.admitDate(now.Ms)
}

// admitDate returns nil if other clocks bear out the ledger's time. A verdict keeps its date for good. One that is dated
// tomorrow would pass a gate tomorrow, and one that is dated early would expire early and count for another day.
func (c *Coordinator) admitDate(nowMs int64) error {
	_, ahead := c.Roster.NoLater(nowMs)
	if err := cmp.Or(ahead, c.Roster.NoEarlier(nowMs)); err != nil {
		return web.Unavailable(err.Error())
	}
	return nil
}
