package coordinator

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/coordinator/admit"
)

const reading = 100 * time.Millisecond

func TestCatchingUpAfterAHiccupIsNotFull(t *testing.T) {
	var p processor
	for range 3 {
		assert.InDelta(t, 0.35, p.load(2*reading, 0.35, 0), 0.01, "the stall")
		for _, ms := range []int{40, 25, 10, 0} {
			p.note(admit.Refusal{Cause: admit.SubjectLimit})
			assert.LessOrEqual(t, p.load(reading, 1, time.Duration(ms)*time.Millisecond), coping)
		}
	}
}

func TestABacklogIsFullAtOnce(t *testing.T) {
	var p processor
	short := p.load(reading, 1, 80*time.Millisecond)
	assert.Greater(t, short, 1.0)
	assert.Greater(t, p.load(reading, 1, 400*time.Millisecond), short+1)
}

func TestCoresThatStaySaturatedAreFullWithNoQueueInSight(t *testing.T) {
	var p processor
	for range 4 {
		p.load(reading, 1, 0)
	}
	assert.Greater(t, p.load(reading, 1, 0), 1.4)
	assert.InDelta(t, 0.5, p.load(reading, 0.5, 0), 0.01, "and forget it at once")
}

func TestGoroutinesThatQueueForACoreAreACrowd(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var done atomic.Bool
	var waiting sync.WaitGroup
	for range 64 {
		waiting.Go(func() {
			for !done.Load() {
				runtime.Gosched()
			}
		})
	}
	assert.True(t, crowded())
	done.Store(true)
	waiting.Wait()
	assert.False(t, crowded())
}

func TestWhileRefusingTheLoadFollowsTheShareInUse(t *testing.T) {
	var p processor
	p.note(admit.Refusal{Cause: admit.CoordinatorBusy})
	assert.InDelta(t, 0.96, p.load(reading, 0.96, 0), 0.001)
	assert.InDelta(t, coping, p.load(reading, 0.96, 0), 0.001)
}
