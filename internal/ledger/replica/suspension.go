package replica

import (
	"context"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/consensus"
)

// suspensionTimeout is the longest that the leader takes to suspend a silent voter.
const suspensionTimeout = 5 * time.Second

// awaitSuspensions keeps a replica that is told to stop at work until the voters that have just fallen silent are suspended.
// The leader may need it for that, and its next start would otherwise wait for them.
func (r *Replica) awaitSuspensions() {
	ctx, cancel := context.WithTimeout(r.ctx, suspensionTimeout)
	defer cancel()
	for r.suspensionDue() {
		if sleep.For(ctx, consensus.TickEvery) != nil {
			return
		}
	}
}

func (r *Replica) suspensionDue() (due bool) {
	_ = r.use(func(e *engine) { due, _ = ask(e, e.node.SuspensionDue) }) // with no engine it is of no use
	return due
}
