package probe

import (
	"context"
	"iter"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"regioncheck/internal/base/sleep"
)

// atRandom gives the times of so many checks that come independently in a span, as a crowd's do. Even ones would hide queues.
func atRandom(count int, span time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for rest := float64(span); count > 0; count-- {
			rest *= math.Pow(rand.Float64(), 1/float64(count)) // What is left after the first of so many.
			if !yield(span - time.Duration(rest)) {
				return
			}
		}
	}
}

// steadily gives times for ever, each at random in its own share of a second. So an outage costs checks in proportion to its length.
func steadily(perSecond float64) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for n := 0.0; yield(time.Duration((n + rand.Float64()) / perSecond * float64(time.Second))); n++ {
			continue
		}
	}
}

// offer starts a check at each time, whether or not earlier ones have ended, until stop ends.
// It returns once all have been given to note, which it calls concurrently.
func (c *Checker) offer(ctx, stop context.Context, from time.Time, times iter.Seq[time.Duration], note func(result)) {
	var open sync.WaitGroup
	defer open.Wait()
	var started int
	for after := range times {
		n, due := started, from.Add(after)
		if time.Now().Before(due) {
			_ = sleep.Until(stop, due) // The next line sees why it ended.
		}
		if stop.Err() != nil {
			return
		}
		started++
		open.Go(func() {
			if r := c.check(ctx, n, due); ctx.Err() == nil {
				note(r)
			}
		})
	}
}
