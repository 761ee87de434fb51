package replica

import (
	"context"
	"slices"
	"sync"
	"time"
)

// places is a semaphore for callers who do not wait for ever. It serves them in order until the first has waited too
// long, and then serves the last first. In order, each place would go to a caller who leaves before it is answered.
type places struct {
	tooLong time.Duration
	// extra places are given out while the cores are not crowded, since the holders then wait for something else.
	extra int

	mu        sync.Mutex
	free      int // negative while extra ones are held
	crowdedAt time.Time
	waiting   []*waiter
}

// The cores are crowded for crowdedFor after a step, which needs a few milliseconds, has taken slowStep.
const slowStep, crowdedFor = 100 * time.Millisecond, 2 * time.Second

type waiter struct {
	since  time.Time
	placed chan struct{}
}

// take reports whether it got a place before the context ended. The caller stands in line by when it began to wait.
func (p *places) take(ctx context.Context, since time.Time) bool {
	w := &waiter{since: since, placed: make(chan struct{})}
	p.mu.Lock()
	at := len(p.waiting)
	for at > 0 && p.waiting[at-1].since.After(since) {
		at--
	}
	p.waiting = slices.Insert(p.waiting, at, w)
	p.giveOut()
	p.mu.Unlock()
	select {
	case <-w.placed:
		return true
	case <-ctx.Done():
		return !p.leave(w)
	}
}

// leave reports whether the caller was still waiting.
func (p *places) leave(w *waiter) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(p.waiting, w)
	if i >= 0 {
		p.waiting = slices.Delete(p.waiting, i, i+1)
	}
	return i >= 0
}

func (p *places) giveBack() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free++
	p.giveOut()
}

// noteStep takes how long a holder's step on the spare cores took.
func (p *places) noteStep(took time.Duration) {
	if took >= slowStep {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.crowdedAt = time.Now()
	}
}

func (p *places) hasRoom() bool {
	return p.free > 0 || p.free > -p.extra && time.Since(p.crowdedAt) > crowdedFor
}

// giveOut needs the lock.
func (p *places) giveOut() {
	for len(p.waiting) > 0 && p.hasRoom() {
		next := 0
		if time.Since(p.waiting[0].since) > p.tooLong {
			next = len(p.waiting) - 1
		}
		p.free--
		close(p.waiting[next].placed)
		p.waiting = slices.Delete(p.waiting, next, next+1)
	}
}
