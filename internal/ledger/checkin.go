package ledger

import (
	"context"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// checkIn exchanges marks with the leader, and asks for nothing else.
func (c *Client) checkIn(ctx context.Context) error {
	_, err := c.call(ctx, rpc.KindCheckIn, entry.CheckIn{Name: c.id.Name}.Append(nil))
	return err
}
