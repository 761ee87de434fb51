package cpu

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// playing returns a function that runs a fitter for so long at a load, in cores, and returns how many it ends with.
func playing(all int) (play func(span time.Duration, load float64, waited bool) int) {
	now, used := time.Now(), time.Hour
	f := &fitter{all: all, cores: all, since: now}
	return func(span time.Duration, load float64, waited bool) int {
		for range span / fitEvery {
			now, used = now.Add(fitEvery), used+time.Duration(min(load, float64(f.cores))*float64(fitEvery))
			f.look(now, used, waited)
		}
		return f.cores
	}
}

func TestTheCoresFollowTheLoad(t *testing.T) {
	play := playing(32)
	assert.Equal(t, 32, play(keepFor/2, 0, false))
	assert.Equal(t, leastCores, play(3*time.Second, 0, false))
	assert.Equal(t, 7, play(4*time.Second, 4, false))
	assert.Equal(t, 7, play(keepFor/2, 0, false), "a lull")
	assert.Equal(t, 32, play(8*time.Second, 40, false))
	assert.Equal(t, leastCores, play(5*time.Second, 1, false))
}

// On a crowded host the process gets little time, however much it has to do.
func TestGoroutinesThatWaitGetAllTheCoresAtOnce(t *testing.T) {
	play := playing(8)
	require.Equal(t, leastCores, play(3*time.Second, 0.5, false))
	assert.Equal(t, 8, play(2*fitEvery, 0.5, true))
	assert.Equal(t, 8, play(5*time.Second, 0.5, true))
}

func TestLongWaitsAreSeen(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, stop := context.WithCancel(t.Context())
	var spinning sync.WaitGroup
	defer spinning.Wait()
	defer stop()
	for range 4 {
		spinning.Go(func() {
			for ctx.Err() == nil {
				Used()
			}
		})
	}
	require.Eventually(t, newWaits().wereLong, time.Minute, fitEvery)
}

func TestWorkIsSizedByAllTheCoresWhileFewerAreUsed(t *testing.T) {
	const all = 64 // A crowded machine may make it take more for a while.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(all))
	ctx, stop := context.WithCancel(t.Context())
	var fitting sync.WaitGroup
	fitting.Go(func() { Fit(ctx) })
	assert.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) < all }, time.Minute, fitEvery)
	assert.Equal(t, all, Cores())
	stop()
	fitting.Wait()
	assert.Equal(t, all, runtime.GOMAXPROCS(0))
}
