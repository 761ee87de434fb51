package coordinator

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/cpu"
	"regioncheck/internal/base/fair"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/ledger"
)

// intricatePoints is the size of a border or of its zones from which one check may take milliseconds. Such checks stay out of the
// queue and its batches, where others would wait for them. They take turns, whose CPU time is charged to their tenant.
const intricatePoints = 20_000

const (
	// turnWait is how long an ask waits for a turn. Turns go to earlier work first, so a backlog refuses new asks.
	turnWait = 50 * time.Millisecond
	// longTurnWait is the same for work that is owed: a submission, a slot's challenge or a follow-up.
	longTurnWait = ledger.SaveLife
)

func intricate(r *region.Region) bool { return r.Points() > intricatePoints }

func intricateLimits() fair.Limits {
	half := max(cpu.Cores()/2, 1)
	return fair.Limits{Each: half, All: half, Cores: 0.4 * float64(cpu.Cores()), Burst: time.Second}
}

func refuseIntricate() error {
	return api.RetryLater(api.CodeOverloaded, time.Second+rand.N(time.Second), "intricate or newly used regions have taken this tenant's share of the coordinator")
}

// onCore does one check's work, outside a batch. With intricate shapes it waits so long for the tenant's turn.
func (c *Coordinator) onCore(ctx context.Context, wait time.Duration, tenant string, s shapes, work func()) error {
	if s.intricate() {
		return inTurn(ctx, c.turns, wait, tenant, work)
	}
	return c.inQueue(work)
}

// inTurn does work in the tenant's turn, for which it waits so long. If ctx ends first, it returns that one's error.
func inTurn(ctx context.Context, turns *fair.Turns, wait time.Duration, tenant string, work func()) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	waiting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	end, err := turns.Take(waiting, tenant)
	if err != nil {
		return cmp.Or(ctx.Err(), refuseIntricate())
	}
	defer end()
	return web.Contain(work)
}

// inQueue does work once it has a core. Its only error is for a panic.
func (c *Coordinator) inQueue(work func()) (err error) {
	c.queue.Do(func() { err = web.Contain(work) })
	return err
}
