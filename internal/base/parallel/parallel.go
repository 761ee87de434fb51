// Package parallel runs loops whose steps do not depend on one another.
package parallel

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// Each calls do with every item and its index, on every core, and returns when all are done.
func Each[T any](items []T, do func(i int, item *T)) { AtMost(runtime.GOMAXPROCS(0), items, do) }

// AtMost is Each with so many steps at once, for steps that mostly wait.
//
// If a step panics, no other begins, and the caller panics once all have ended. So whatever contains the caller's panics
// contains those of its steps, as in a plain loop.
func AtMost[T any](workers int, items []T, do func(i int, item *T)) {
	var taken atomic.Int64
	var all sync.WaitGroup
	var bug atomic.Pointer[string]
	for range min(workers, len(items)) {
		all.Go(func() {
			defer func() {
				if cause := recover(); cause != nil {
					taken.Store(int64(len(items)))
					bug.CompareAndSwap(nil, new(fmt.Sprintf("%v\n\nin a parallel step:\n%s", cause, debug.Stack())))
				}
			}()
			for i := int(taken.Add(1)) - 1; i < len(items); i = int(taken.Add(1)) - 1 {
				do(i, &items[i])
			}
		})
	}
	all.Wait()
	if cause := bug.Load(); cause != nil {
		panic(*cause)
	}
}

// Try is AtMost for steps that can fail. It begins no step after one has, and returns that one's error.
func Try[T any](workers int, items []T, do func(i int, item *T) error) error {
	var failure atomic.Pointer[error]
	AtMost(workers, items, func(i int, item *T) {
		if failure.Load() != nil {
			return
		}
		if err := do(i, item); err != nil {
			failure.CompareAndSwap(nil, &err)
		}
	})
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}
