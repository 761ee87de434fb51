// Package gather lets concurrent calls share work that is cheaper in bulk.
package gather

import (
	"context"
	"sync"
	"time"
)

// Result is one call's outcome.
type Result[T any] struct {
	Value T
	Err   error
}

// Gatherer starts at most one batch in each Pace, unless one fills sooner. So a lone call waits
// for nothing, and no call waits for another batch to finish. Set the fields before the first Do.
type Gatherer[In, Out any] struct {
	Pace time.Duration
	Most int
	// Run returns a result for each input, in order. It must bound its own time.
	Run func([]In) []Result[Out]

	mu      sync.Mutex
	open    *batch[In, Out]
	started time.Time // the latest batch
}

type batch[In, Out any] struct {
	inputs  []In
	timer   *time.Timer
	results []Result[Out]
	done    chan struct{}
}

// Do returns the result for in. If ctx ends first, the work may still be done.
func (g *Gatherer[In, Out]) Do(ctx context.Context, in In) (out Out, err error) {
	if err := ctx.Err(); err != nil {
		return out, err
	}
	b, i := g.join(in)
	select {
	case <-b.done:
		return b.results[i].Value, b.results[i].Err
	case <-ctx.Done():
		return out, ctx.Err()
	}
}

func (g *Gatherer[In, Out]) join(in In) (b *batch[In, Out], index int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if b = g.open; b == nil {
		b = &batch[In, Out]{done: make(chan struct{})}
		g.open = b
		if wait := g.Pace - time.Since(g.started); wait > 0 {
			b.timer = time.AfterFunc(wait, func() {
				g.mu.Lock()
				defer g.mu.Unlock()
				g.start(b)
			})
		}
	}
	b.inputs = append(b.inputs, in)
	if b.timer == nil || len(b.inputs) >= g.Most {
		g.start(b)
	}
	return b, len(b.inputs) - 1
}

// start runs b, unless it has been started. The caller holds mu.
func (g *Gatherer[In, Out]) start(b *batch[In, Out]) {
	if g.open != b {
		return
	}
	g.open, g.started = nil, time.Now()
	go func() {
		b.results = g.Run(b.inputs)
		close(b.done)
	}()
}
