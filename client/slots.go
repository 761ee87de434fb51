package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"regioncheck/api"
)

const (
	// slotWait is how long an ask waits for a connection while the service is overloaded.
	slotWait = 20 * time.Millisecond
	// overloadedFor is how long the service counts as that after it has said so.
	overloadedFor = time.Second
)

// slots keep a flood of single asks from queuing for connections, where no coordinator can refuse them.
type slots struct {
	taken        chan struct{}
	overloadedAt atomic.Pointer[time.Time]
}

// do makes the call once a connection is free, or refuses it as the service would.
func (s *slots) do(ctx context.Context, call func() error) error {
	for taken := false; !taken; {
		select {
		case s.taken <- struct{}{}:
			taken = true
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(slotWait):
			if at := s.overloadedAt.Load(); at != nil && time.Since(*at) < overloadedFor {
				return api.RetryLater(api.CodeOverloaded, time.Second+rand.N(4*time.Second), "the service is full, and so are this client's connections")
			}
		}
	}
	defer func() { <-s.taken }()
	err := call()
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.CodeOverloaded {
		s.overloadedAt.Store(new(time.Now()))
	}
	return err
}
