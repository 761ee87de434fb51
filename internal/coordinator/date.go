package coordinator

import (
	"cmp"
	"context"
	"time"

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

// admitDate returns nil if a verdict may be saved at the ledger's time. One that is dated early must not expire early.
func (c *Coordinator) admitDate(ctx context.Context) error {
	nowMs := c.Ledger.Now().Ms
	if _, err := c.Roster.NoLater(nowMs); err != nil {
		return web.Unavailable(err.Error())
	}
	return c.Catalog.NoteDate(ctx, time.UnixMilli(nowMs), time.UnixMilli(cmp.Or(c.Roster.DateMs(), time.Now().UnixMilli())))
}
