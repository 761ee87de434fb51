package ledger

import (
	"time"

	"regioncheck/internal/ledger/rpc"
)

// hinderedFor outlasts the refusals that follow a fault's end.
const hinderedFor = 3 * time.Second

// Hindered reports whether saves have lately waited for this client's own route or disk. Their wait then says nothing of the ledger.
func (c *Client) Hindered() bool {
	at := c.hinderedAt.Load()
	return at != nil && time.Since(*at) < hinderedFor
}

// noteHindrance needs the lock.
func (c *Client) noteHindrance(now time.Time) {
	var queue time.Duration
	if c.leader != nil {
		queue, _ = c.leader.link.Queue() // A silent one has a relay, if the fault is here.
	}
	// A queue that admission lets stand is shorter than that.
	if slowDisk, _ := c.MarksDisk(); slowDisk || c.relay != nil || queue > rpc.Silence {
		c.hinderedAt.Store(new(now))
	}
}
