package coordinator

import (
	"time"

	"regioncheck/internal/coordinator/web"
)

// stepAside returns retry-later if callers should take their checks to another coordinator. This one cannot keep a
// verdict's mark, or is much slower at that than another, or doubts the verifiers' clocks.
func (c *Coordinator) stepAside() error {
	slow, err := c.Ledger.MarksDisk()
	if err == nil && slow {
		err = c.Reach.Outpaced()
	}
	if err != nil {
		return web.Unavailable(err.Error())
	}
	return c.admitClocks(0)
}

// admitClocks returns nil if the verifiers' clocks have not been in doubt since a challenge of that age was issued.
func (c *Coordinator) admitClocks(age time.Duration) error {
	if err := c.Roster.ClockDoubt(age); err != nil {
		return web.Unavailable(err.Error())
	}
	return nil
}
