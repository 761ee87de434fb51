package pack

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/internal/ledger/spare"
)

type effortKey struct{}

// WithEffort returns a context in which the writing and checking of a pack keep so many cores busy, or that
// fraction of one. It is asked again for each block. In any other context they take one core.
// With less than one, they also give way to all other work.
func WithEffort(ctx context.Context, cores func() float64) context.Context {
	return context.WithValue(ctx, effortKey{}, cores)
}

// mostStep is the most work that one block counts for, so that a stall is not made up for with a long rest.
const mostStep = 20 * time.Millisecond

// courtesy says whether the work on a block gives way to all other work.
type courtesy bool

// before is called before each verdict of the block. If c is set, it yields the core every so many verdicts.
func (c courtesy) before(verdict int) {
	const stepVerdicts = 64 // about 0.2 ms
	if c && verdict%stepVerdicts == 0 {
		spare.Yield()
	}
}

// A pipeline runs jobs at once, and then finishes them in order on the caller's goroutine. It keeps the first error.
type pipeline struct {
	ctx context.Context
	// pace counts microseconds of work, and rested is when the last rest ended.
	pace    *rate.Limiter
	rested  time.Time
	running []chan func() error
	err     error
}

func newPipeline(ctx context.Context) pipeline {
	return pipeline{ctx: ctx, pace: rate.NewLimiter(rate.Inf, int(mostStep.Microseconds())), rested: time.Now()}
}

func (p *pipeline) start(job func(courtesy) (finish func() error)) {
	done, cores := make(chan func() error, 1), 1.0
	if effort, given := p.ctx.Value(effortKey{}).(func() float64); given {
		cores = effort()
	}
	p.running = append(p.running, done)
	go func() { done <- job(cores < 1) }()
	if p.drain(int(cores+0.5) - 1); cores < 1 {
		p.pace.SetLimit(rate.Limit(cores * 1e6))
		_ = p.pace.WaitN(p.ctx, int(min(time.Since(p.rested), mostStep).Microseconds())) // The next job meets the error.
	}
	p.rested = time.Now()
}

// drain waits until only so many jobs are left.
func (p *pipeline) drain(left int) {
	for ; len(p.running) > max(left, 0); p.running = p.running[1:] {
		if finish := <-p.running[0]; p.err == nil {
			p.err = finish()
		}
	}
}
