// Package bulletin is where the hosts of one run post facts for each other, such as "ready" or when the load starts,
// and wait for them. One host keeps the board. It only stores bytes: nothing that is posted is ever run.
package bulletin

import (
	"context"
	"sync"
	"time"
)

// Board is a bulletin board, on this host or another.
type Board interface {
	// Post sets a fact, or replaces it.
	Post(ctx context.Context, name string, value []byte) error
	// Await returns a fact once it has been posted.
	Await(ctx context.Context, name string) ([]byte, error)
	// Epoch returns the moment, on this host's monotonic clock, that the board was made, and how far off that can be.
	Epoch(ctx context.Context) (epoch time.Time, doubt time.Duration, err error)
}

// Local is the board itself.
type Local struct {
	epoch time.Time
	mu    sync.Mutex
	facts map[string]*fact
}

type fact struct {
	posted chan struct{}
	value  []byte
}

// New returns an empty board.
func New() *Local { return &Local{epoch: time.Now(), facts: map[string]*fact{}} }

func (b *Local) fact(name string) *fact {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.facts[name] == nil {
		b.facts[name] = &fact{posted: make(chan struct{})}
	}
	return b.facts[name]
}

// Post implements Board.
func (b *Local) Post(_ context.Context, name string, value []byte) error {
	f := b.fact(name)
	b.mu.Lock()
	defer b.mu.Unlock()
	f.value = value
	select {
	case <-f.posted:
	default:
		close(f.posted)
	}
	return nil
}

// Await implements Board. A fact that is there is returned even if ctx has ended.
func (b *Local) Await(ctx context.Context, name string) ([]byte, error) {
	f := b.fact(name)
	select {
	case <-f.posted:
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	select {
	case <-f.posted:
		return f.value, nil
	default:
		return nil, context.Cause(ctx)
	}
}

// Epoch implements Board.
func (b *Local) Epoch(context.Context) (time.Time, time.Duration, error) { return b.epoch, 0, nil }
