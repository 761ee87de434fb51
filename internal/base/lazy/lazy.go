// Package lazy is sync.OnceValue for callers who must know beforehand whether they would wait.
package lazy

import (
	"sync"
	"sync/atomic"
)

// A Value is made once, by the first call of Get. It is safe for concurrent use.
type Value[T any] struct {
	get  func() *T
	made atomic.Pointer[T]
}

// New returns a value that has not been made yet.
func New[T any](build func() *T) *Value[T] {
	v := new(Value[T])
	v.get = sync.OnceValue(func() *T {
		v.made.Store(build())
		return v.made.Load()
	})
	return v
}

// Get makes the value, or waits for whoever is making it.
func (v *Value[T]) Get() *T { return v.get() }

// Made returns the value, or nil if Get would wait.
func (v *Value[T]) Made() *T { return v.made.Load() }
