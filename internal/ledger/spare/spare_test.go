package spare

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAGreedyOwnerLeavesOthersTheirShareAndSavesTheirCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var running, greedy, own atomic.Int64
		var working sync.WaitGroup
		work := func(ctx context.Context, callers int, steps *atomic.Int64) {
			for range callers {
				working.Go(func() {
					for Do(ctx, func() {
						assert.LessOrEqual(t, running.Add(1), int64(Cores))
						time.Sleep(10 * time.Millisecond)
						running.Add(-1)
					}) == nil {
						steps.Add(1)
					}
				})
			}
		}
		work(For(ctx, "greedy"), 100*Cores, &greedy)
		work(ctx, Cores, &own)
		working.Wait()
		assert.InEpsilon(t, greedy.Load(), own.Load(), 0.1)
	})
}

func TestAStepDoesNotGiveWayWhileAReadWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan struct{})
		var working sync.WaitGroup
		begin := func(ctx context.Context) {
			working.Go(func() { assert.NoError(t, Do(ctx, func() { <-ended })) })
			synctest.Wait()
		}
		for range Cores + 1 {
			begin(t.Context())
		}
		assert.True(t, Yield())
		begin(For(t.Context(), ""))
		assert.False(t, Yield())
		close(ended)
		working.Wait()
		assert.True(t, Yield())
	})
}
