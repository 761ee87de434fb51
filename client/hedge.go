package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"regioncheck/api"
)

var errOvertaken = errors.New("another coordinator answered first")

// hedged is failover.try for an ask or a submission. If the call is slow, a second coordinator gets it too, and the
// first answer is returned. A failure of the second does not end the call.
func hedged[T any](ctx context.Context, f *failover, h *hedger, w wish, call func(context.Context, string, func()) (*T, error)) (*T, error) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(errOvertaken)
	var first atomic.Pointer[T]
	t := &tries{repeatable: true, hedger: h, wish: w}
	t.avoid = h.avoids
	t.attempt = func(ctx context.Context, base string, connected func()) error {
		answer, err := call(ctx, base, connected)
		if err == nil {
			first.CompareAndSwap(nil, answer)
		}
		return err
	}
	t.hedge = func(slow *flight) {
		if f.overtake(ctx, h, slow, t.attempt) {
			end(errOvertaken)
		}
	}
	err := f.run(ctx, t)
	if answer := first.Load(); answer != nil {
		return answer, nil
	}
	if problem, answered := errors.AsType[*api.Problem](err); answered && problem.Temporary() {
		f.pauseHedging(h, problem)
	}
	return nil, err
}

func (f *failover) pauseHedging(h *hedger, retryLater *api.Problem) {
	f.mu.Lock()
	defer f.mu.Unlock()
	h.pause(time.Now().Add(retryLater.RetryAfter()))
}

// overtake makes one attempt beside a slow one, at a coordinator that is well and has room. It reports whether that succeeded.
func (f *failover) overtake(ctx context.Context, h *hedger, slow *flight, attempt attempt) bool {
	t := &tries{repeatable: true, attempt: attempt, shed: true}
	// One that has said nothing since may be behind the same fault.
	t.avoid = func(c *coordinator, _ time.Time) bool { return c.heardAt.Before(slow.sentAt) }
	f.mu.Lock()
	fit := slices.DeleteFunc(slices.Clone(f.pool.members), func(c *coordinator) bool { return c == slow.to || h.slow(c) })
	now := time.Now()
	fit = prefer(fit, func(c *coordinator) bool { return !c.down && !h.stalled(c, now) })
	t.tried = slices.DeleteFunc(slices.Clone(f.pool.members), func(c *coordinator) bool { return slices.Contains(fit, c) })
	f.mu.Unlock()
	if _, _, err := f.once(ctx, t); err != nil {
		if problem, answered := errors.AsType[*api.Problem](err); answered && problem.Everywhere {
			f.pauseHedging(h, problem)
		}
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	h.overtaken(slow.to, time.Now())
	return true
}
