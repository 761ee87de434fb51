package ledger

import (
	"context"
	"sync/atomic"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
)

// The replicas that a force or a restore gave up may start again, out of reach, with a coordinator that knows no better.
// Only witnesses can stop that one. So a coordinator returns nothing of a new history until they have its mark.

// A toldHistory is the latest that the witnesses are known to have heard of.
type toldHistory struct {
	history  entry.History
	replaced chan struct{} // closes when they have heard of a later one
}

type historyGuard struct{ told atomic.Pointer[toldHistory] }

// GuardHistories holds back what a later history than the present one answers, until tell has returned. That must leave the
// client's Mark with the witnesses, or end with its context. It goes on until ctx ends.
func (c *Client) GuardHistories(ctx context.Context, tell func(context.Context)) {
	told := &c.histories.told
	told.Store(&toldHistory{c.memory.latest().History(), make(chan struct{})})
	go func() {
		for sleep.For(ctx, tellEvery) == nil {
			if seen := c.memory.latest().History(); c.histories.untold(seen) {
				// The witnesses may have shown marks that the ledger lacks. It then refuses the check-in, and its replies must not leave.
				if tell(ctx); ctx.Err() == nil && c.checkIn(ctx) == nil {
					close(told.Swap(&toldHistory{seen, make(chan struct{})}).replaced)
				}
			}
		}
	}()
}

func (g *historyGuard) untold(history entry.History) bool {
	told := g.told.Load()
	return told != nil && history.Replaces(told.history)
}

// await returns nil once the witnesses have heard of a history, or if the client has none.
func (g *historyGuard) await(ctx context.Context, history entry.History) error {
	for told := g.told.Load(); told != nil && history.Replaces(told.history); told = g.told.Load() {
		select {
		case <-told.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
