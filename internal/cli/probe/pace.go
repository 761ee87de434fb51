package probe

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"regioncheck/internal/base/sleep"
)

// offer starts checks at a rate, whether or not earlier ones have ended, until it has started count of them or stop ends.
// Each is due at a random moment of its own share of the time. It returns once all have been given to note, which it calls concurrently.
func (c *Checker) offer(ctx, stop context.Context, from time.Time, rate float64, count int, note func(result)) {
	var open sync.WaitGroup
	defer open.Wait()
	for n := range count {
		due := from.Add(time.Duration((float64(n) + rand.Float64()) / rate * float64(time.Second)))
		if time.Now().Before(due) {
			_ = sleep.Until(stop, due) // The next line sees why it ended.
		}
		if stop.Err() != nil {
			return
		}
		open.Go(func() {
			if r := c.check(ctx, n, due); ctx.Err() == nil {
				note(r)
			}
		})
	}
}
