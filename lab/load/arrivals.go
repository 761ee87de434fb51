package load

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"regioncheck/internal/verifier/stamp"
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

// A waker sleeps on a timer of the kernel's. Go's are up to a millisecond late, which would count as the cluster's latency.
// It frees its thread meanwhile, so the goroutines that its caller has just started run at once.
type waker struct {
	*stamp.Alarm
	rang chan struct{}
}

func newWaker() (*waker, error) {
	alarm, err := stamp.NewAlarm()
	if err != nil {
		return nil, err
	}
	w := &waker{alarm, make(chan struct{}, 1)}
	go alarm.Run(func() { w.rang <- struct{}{} })
	return w, nil
}

// sleepUntil reports whether the moment came. Once it has not, the waker must only be closed.
func (w *waker) sleepUntil(ctx context.Context, moment link.Time) bool {
	const shortest = 50 * time.Microsecond // as each sleep costs tens of microseconds of CPU
	if wait := moment - link.Now(); wait > 0 {
		w.Set(max(wait, shortest))
		select {
		case <-w.rang:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
