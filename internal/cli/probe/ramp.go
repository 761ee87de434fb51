package probe

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"regioncheck/api"
)

const (
	// warmUpChecks open the connections, and are not counted.
	warmUpChecks = 10
	// mostFall is how far a step's confirmed share may be below the first step's.
	mostFall = 0.1
)

var errStopped = errors.New("the test was stopped before it found a limit")

// A Plan is a load test: steps of equal length, each at a higher rate.
type Plan struct {
	// Rate is the first step's, in checks a second. Each later one is Growth times the last, up to MaxRate.
	Rate, Growth, MaxRate float64
	Step                  time.Duration
	// StartAt, if set, is when the first step begins. Each then begins a fixed time after the last, so that machines keep in step.
	StartAt time.Time
	// A step holds if its p99 is within P99, at most MissedPerMillion of its checks are missed, and its confirmed share has not fallen.
	P99              time.Duration
	MissedPerMillion float64
}

// A Report is the result of a load test.
type Report struct {
	// Held is the highest rate that held at its first try, or 0.
	Held float64 `json:"held"`
	// Full says what kept the next rate from holding. It is empty if every step held.
	Full  string `json:"full,omitzero"`
	Steps []Step `json:"steps"`
}

// Ramp raises the rate until one does not hold, and gives each step to progress. If ctx ends, it reports the steps that were finished.
func (c *Checker) Ramp(ctx context.Context, plan Plan, progress func(Step)) (report Report, _ error) {
	if err := c.warmUp(ctx); err != nil {
		return report, err
	}
	if !plan.StartAt.IsZero() && time.Now().After(plan.StartAt) {
		return report, errors.New("the time to start has passed")
	}
	var leastConfirmed float64
	for n, rate, repeat := 0, plan.Rate, false; ; n++ {
		from := time.Now()
		if !plan.StartAt.IsZero() { // A step that holds has no check open for longer than this.
			from = plan.StartAt.Add(time.Duration(n) * (plan.Step + giveUpAfter))
		}
		step := c.runStep(ctx, tally{plan: plan, leastConfirmed: leastConfirmed}, from, rate)
		if ctx.Err() != nil {
			return report, errStopped
		}
		report.Steps = append(report.Steps, step)
		progress(step)
		leastConfirmed = report.Steps[0].confirmedShare() - mostFall
		if step.Held && !repeat {
			report.Held = rate
		}
		// One stall can spoil a step. But a refusal is no stall, and the other machines would not repeat it.
		repeat = !step.Held && !repeat && n > 0 && rate < plan.MaxRate && step.Missed[Refused] == 0 && plan.StartAt.IsZero()
		switch {
		case repeat:
		case !step.Held:
			report.Full = step.full(report.Steps[0])
			return report, nil
		case rate >= plan.MaxRate:
			return report, nil
		default:
			rate = min(math.Ceil(rate*plan.Growth), plan.MaxRate)
		}
	}
}

// warmUp fails if no check can be made at all, as with a wrong key or region.
func (c *Checker) warmUp(ctx context.Context) error {
	for n := range max(warmUpChecks, len(c.Regions)) {
		r := c.check(ctx, n, time.Now())
		if problem, refused := errors.AsType[*api.Problem](r.err); refused && (problem.Code == api.CodeNotFound || problem.Code == api.CodeForbidden) {
			return fmt.Errorf("a check of %s, before any load: %w: use the key that 'regioncheck probe setup' prints", r.region, r.err)
		} else if r.err != nil {
			return fmt.Errorf("a check of %s, before any load: %w", r.region, r.err)
		}
	}
	return nil
}

// runStep stops offering checks as soon as the step cannot hold, or the service is overloaded. That is how it gives way to other tenants.
func (c *Checker) runStep(ctx context.Context, t tally, from time.Time, rate float64) Step {
	stop, giveWay := context.WithCancel(ctx)
	defer giveWay()
	t.planned = int(math.Ceil(rate * t.plan.Step.Seconds()))
	var mu sync.Mutex
	c.offer(ctx, stop, from, atRandom(t.planned, t.plan.Step), func(r result) {
		mu.Lock()
		defer mu.Unlock()
		if t.add(r); t.failed() {
			giveWay()
		}
	})
	return t.step(rate)
}
