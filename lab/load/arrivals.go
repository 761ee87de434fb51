package load

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"regioncheck/internal/base/sleep"
	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
)

// arrival is one check that is due.
type arrival struct {
	at             time.Duration // from the start of the load
	member         member
	hint, resubmit bool
	seed           uint64
}

// arrivals yields the crowd's checks as a Poisson process. Every share gets the same ones.
func (c *crowd) arrivals(seconds, scale float64) iter.Seq[arrival] {
	return func(yield func(arrival) bool) {
		rng := rand.New(rand.NewPCG(c.seed, 0))
		// Thinning: draw at the peak rate, and keep each in proportion to the rate at its moment.
		top := peak(c.stream.Rate)
		for at := rng.ExpFloat64() / (top * scale); at < seconds; at += rng.ExpFloat64() / (top * scale) {
			if rng.Float64()*top >= c.stream.Rate.At(at) {
				continue
			}
			a := arrival{
				at: scenario.Duration(at), member: c.draw(rng), seed: rng.Uint64(),
				hint: rng.Float64() < c.stream.Hint, resubmit: rng.Float64() < c.stream.Resubmit,
			}
			if !yield(a) {
				return
			}
		}
	}
}

func peak(rate scenario.Rate) float64 {
	top := 0.0
	for _, point := range rate {
		top = max(top, point[1])
	}
	return top
}

// sleepUntil reports whether the moment came. Go's timers are up to a millisecond late, which would count as the
// cluster's latency, so the kernel times the last stretch.
func sleepUntil(ctx context.Context, moment link.Time) bool {
	const lastStretch = 2 * time.Millisecond
	const shortest = 200 * time.Microsecond // as each sleep costs tens of microseconds of CPU
	if wait := moment - link.Now(); wait > lastStretch {
		_ = sleep.For(ctx, wait-lastStretch)
	}
	for wait := moment - link.Now(); wait > 0 && ctx.Err() == nil; wait = moment - link.Now() {
		duration := unix.NsecToTimespec(int64(max(wait, shortest)))
		_ = unix.Nanosleep(&duration, nil) // an interruption only shortens the sleep
	}
	return ctx.Err() == nil
}
