package ledger

import (
	"context"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// checkIn exchanges marks with the leader, and asks for nothing else.
func (c *Client) checkIn(ctx context.Context) error {
	request := entry.CheckIn{Name: c.id.Name}
	if k := c.kept.Load(); k != nil {
		request.Kept = k.latest().Position
	}
	_, err := c.call(ctx, rpc.KindCheckIn, request.Append(nil))
	return err
}

// checkInWithEarlierLeaders goes on until the upgrade is finished, or ctx ends. A leader of release 0.7.0 changes its members only
// once a coordinator has checked in with a mark past the last change. It also lists this one with no run, which rules out its proofs.
func (c *Client) checkInWithEarlierLeaders(ctx context.Context) {
	for c.id.Version.Active() < version.V4 && sleep.For(ctx, tellEvery) == nil {
		if c.answered.Load() { // Until then the coordinator may still be learning others' marks.
			_ = c.checkIn(ctx) // The next will do.
		}
	}
}
