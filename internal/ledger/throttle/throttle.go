// Package throttle gives reads the part of the leader's link that saves and heartbeats can do without.
// Their replies wait for a rate, which falls while anything queues and rises while nothing does.
package throttle

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"regioncheck/internal/base/sleep"
)

const (
	// Every is how often Steer is to be called.
	Every = 100 * time.Millisecond
	// tolerated is less than the queue that admission acts on, so reads give way before asks are refused.
	tolerated = 30 * time.Millisecond
	// Reads always get leastRate bytes a second, and guaranteed times what is sent to followers.
	leastRate, guaranteed = 64 << 10, 1.0 / 16
	// usualRate is in bytes a second. The rate passes it only while it holds reads back.
	usualRate = 8 << 20
	// The rate rises by a tenth at each step, and doubles once clearSteps have had no queue.
	clearSteps = 20
	// burst is how much of the rate may go at once. An owner takes one of its turns before the next.
	burst, turns = 50 * time.Millisecond, 10
	// On starved cores a ping waits for one about so many times. A sleep counts for at most longestSleep, since a longer one is a pause.
	wakeUps, longestSleep = 6, 50 * time.Millisecond
	// The wait for a core is a mean of about so many steps. It excuses at most mostExcused, which is less than brings an election.
	sleepSteps, mostExcused = 10, 100 * time.Millisecond
	// leastPage is in bytes.
	leastPage = 16 << 10
)

// A Throttle is safe for concurrent use.
type Throttle struct {
	owners sync.Map // of *semaphore.Weighted
	bytes  *rate.Limiter

	mu      sync.Mutex
	waiting int  // owners
	binding bool // since the last step
	wary    int  // steps with no queue that must pass before the rate doubles
	// coreWait is how long this process has lately waited for a core.
	coreWait time.Duration
}

// New returns a throttle that has seen no queue.
func New() *Throttle {
	return &Throttle{bytes: rate.NewLimiter(usualRate, int(usualRate*burst.Seconds()))}
}

// Overslept takes how late the caller woke for a step. What pings and saves wait for a core says nothing of the link.
func (t *Throttle) Overslept(by time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.coreWait += (min(by, longestSleep) - t.coreWait) / sleepSteps
}

// Steer takes the time that saves or pings now spend in queues, and the bytes sent to followers since the last call.
func (t *Throttle) Steer(queue time.Duration, replicated uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	limit := float64(t.bytes.Limit())
	queue -= min(wakeUps*t.coreWait, mostExcused)
	switch t.wary = max(t.wary-1, 0); {
	case queue > tolerated:
		limit, t.wary = limit/(1+queue.Seconds()/tolerated.Seconds()), clearSteps
	case !t.binding && limit >= usualRate:
	case t.wary > 0:
		limit *= 1.1
	default:
		limit *= 2
	}
	limit, t.binding = max(limit, leastRate+guaranteed*float64(replicated)/Every.Seconds()), false
	t.bytes.SetLimit(rate.Limit(limit))
	t.bytes.SetBurst(int(limit * burst.Seconds()))
}

// Page is how many bytes a reply should have at most. Other owners' replies wait behind it.
func (t *Throttle) Page() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return max(t.bytes.Burst()/max(t.waiting, 1), leastPage)
}

// Wait returns when a reply may be sent, or the context ends. Owners take turns, and there must be few of them.
// When the turn comes, size is given what Page says then, and returns the reply's bytes.
func (t *Throttle) Wait(ctx context.Context, owner any, size func(page int) int) error {
	known, _ := t.owners.LoadOrStore(owner, semaphore.NewWeighted(1))
	own, _ := known.(*semaphore.Weighted)
	if err := own.Acquire(ctx, 1); err != nil {
		return err
	}
	defer own.Release(1)
	t.count(1)
	defer t.count(-1)
	for bytes := size(t.Page()); bytes > 0; {
		taken, wait := t.take(bytes)
		if bytes -= taken; wait > 0 {
			if err := sleep.For(ctx, wait); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Throttle) count(owners int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting += owners
}

// take books one turn's worth of the bytes.
func (t *Throttle) take(bytes int) (taken int, wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	taken = min(bytes, t.bytes.Burst()/turns)
	wait = t.bytes.ReserveN(time.Now(), taken).Delay()
	t.binding = t.binding || t.bytes.Tokens() < float64(t.bytes.Burst())/2
	return taken, wait
}
