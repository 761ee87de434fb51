package coordinator

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/fair"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/ledger"
)

// intricatePoints is the size of border from which one check may take milliseconds. Such checks stay out of the
// queue and its batches, where others would wait for them. They take turns, whose CPU time is charged to their tenant.
const intricatePoints = 20_000

// turnWait is how long an ask waits for a turn, since turns go to earlier checks first.
const turnWait = 50 * time.Millisecond

func intricate(r *region.Region) bool { return r.Points() > intricatePoints }

func newIntricateTurns() *fair.Turns {
	half := max(runtime.GOMAXPROCS(0)/2, 1)
	return fair.NewTurns(fair.Limits{Each: half, All: half, Cores: 0.4 * float64(runtime.GOMAXPROCS(0)), Burst: time.Second})
}

// onCore does one check's work, outside a batch. In an intricate region it waits so long for the tenant's turn.
func (c *Coordinator) onCore(ctx context.Context, wait time.Duration, tenant string, r *region.Region, work func()) error {
	if !intricate(r) {
		return c.inQueue(work)
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	end, err := c.turns.Take(ctx, tenant)
	if err != nil {
		return api.RetryLater(api.CodeOverloaded, time.Second+rand.N(time.Second), "checks in intricate regions have used this tenant's share of the coordinator")
	}
	defer end()
	return web.Contain(work)
}

// inQueue does work once it has a core. Its only error is for a panic.
func (c *Coordinator) inQueue(work func()) (err error) {
	c.queue.Do(func() { err = web.Contain(work) })
	return err
}

// judgeAndSaveApart does the work of the queue's lines for one submission, whose roll has been called.
func (c *Coordinator) judgeAndSaveApart(p *pending) {
	onCore := func(work func()) error {
		return c.onCore(context.Background(), ledger.SaveLife, accountOf(&p.Record.Challenge.Terms), p.Largest(), work)
	}
	if err := onCore(func() { c.judge(p) }); err != nil {
		c.submitted.end(p, ledger.Result{Err: err})
		return
	}
	for news := make(chan struct{}, 1); ; <-news {
		switch c.settle(p, onCore, func() { news <- struct{}{} }) {
		case settled:
			c.save([]*pending{p}, func() {})
			return
		case failed:
			return
		case unsettled:
		}
	}
}
