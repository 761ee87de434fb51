// Package spare gives out the cores that saves can do without, to reads, packing, purges and scrubs.
// Their work comes in steps of a few milliseconds, and owners take turns, so each has an equal share.
package spare

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Cores is how many steps run at once in this process.
var Cores = max(1, runtime.GOMAXPROCS(0)/2)

var (
	all    = semaphore.NewWeighted(int64(Cores))
	owners sync.Map // of *semaphore.Weighted
	// readers counts the steps of owners that wait for a turn.
	readers atomic.Int64
)

type ownerKey struct{}

// For returns a context whose steps are an owner's. There must be few owners. Any other context is the replica's own.
func For(ctx context.Context, owner string) context.Context {
	return context.WithValue(ctx, ownerKey{}, owner)
}

type reportKey struct{}

// Reporting returns a context whose steps say how long each took, with its wait for a turn.
func Reporting(ctx context.Context, took func(time.Duration)) context.Context {
	return context.WithValue(ctx, reportKey{}, took)
}

// Do runs a step in its owner's turn, unless the context ends first. A step must not wait for the network, a lock or another step.
func Do(ctx context.Context, step func()) error {
	if took, reports := ctx.Value(reportKey{}).(func(time.Duration)); reports {
		defer func(began time.Time) { took(time.Since(began)) }(time.Now())
	}
	own, known := owners.Load(ctx.Value(ownerKey{}))
	if !known {
		own, _ = owners.LoadOrStore(ctx.Value(ownerKey{}), semaphore.NewWeighted(int64(Cores)))
	}
	for _, turns := range []*semaphore.Weighted{own.(*semaphore.Weighted), all} {
		if err := await(ctx, turns); err != nil {
			return err
		}
		defer turns.Release(1)
	}
	step()
	return nil
}

func await(ctx context.Context, turns *semaphore.Weighted) error {
	if ctx.Value(ownerKey{}) != nil {
		readers.Add(1)
		defer readers.Add(-1)
	}
	return turns.Acquire(ctx, 1)
}

// Yield lets every goroutine and thread that is waiting for this core go first. Work that calls it every few hundred
// microseconds has the lowest priority. The kernel's idle class would do the same, but a starved thread of that class
// holds up each garbage collection, and so the whole replica: see journal/cheaper-packing.md.
//
// It reports whether it did. It does not while a read waits for a turn: its caller holds one, and would pass its priority on to the read.
func Yield() bool {
	if readers.Load() > 0 {
		return false
	}
	runtime.Gosched()
	yieldCore()
	return true
}
