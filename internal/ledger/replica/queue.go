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
		items = q.take()
	}
	return items
}

// take does not wait.
func (q *queue[T]) take() (items []T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	items, q.items = q.items, nil
	return items
}

func (q *queue[T]) empty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.items) == 0
}

// offer passes a value on, unless one is waiting already.
func offer[T any](to chan<- T, value T) {
	select {
	case to <- value:
	default:
	}
}
