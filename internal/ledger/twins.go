package ledger

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/rpc"
)

const attendEvery = 500 * time.Millisecond

// Attend tells the leader that this run of a coordinator is at work, until ctx ends. One client of each coordinator
// calls it, so a second caller with the same name is a twin.
func (c *Client) Attend(ctx context.Context) {
	request := codec.AppendBytes(codec.AppendUvarints(nil, rand.Uint64()), c.id.Name)
	for sleep.For(ctx, attendEvery) == nil {
		trying, cancel := context.WithTimeout(ctx, attendEvery)
		_, _ = c.call(trying, rpc.KindAttend, request) // the next will do
		cancel()
	}
}

// Twins names, in order, the replicas and coordinators that any replica knows to be running twice.
func Twins(status Status) (names []string) {
	for _, m := range status.Members {
		names = append(names, m.Twins...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
