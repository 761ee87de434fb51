package replica

import (
	"context"
	"sync"
)

// A queue never makes its producer wait. Raft's own limits bound it.
type queue[T any] struct {
	mu    *sync.Mutex
	items []T
	ready chan struct{}
}

func newQueue[T any]() queue[T] { return queue[T]{mu: new(sync.Mutex), ready: make(chan struct{}, 1)} }

func (q *queue[T]) push(items []T) {
	if len(items) > 0 {
		q.mu.Lock()
		q.items = append(q.items, items...)
		q.mu.Unlock()
		offer(q.ready, struct{}{})
	}
}

// takeAll returns nothing once ctx has ended.
func (q *queue[T]) takeAll(ctx context.Context) (items []T) {
	for len(items) == 0 {
		select {
		case <-q.ready:
		case <-ctx.Done():
			return nil
		}
		q.mu.Lock()
		items, q.items = q.items, nil
		q.mu.Unlock()
	}
	return items
}

// offer passes a value on, unless one is waiting already.
func offer[T any](to chan<- T, value T) {
	select {
	case to <- value:
	default:
	}
}
