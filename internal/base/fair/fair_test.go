package fair

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheLargestOwnerLosesWhatItUsedLongestAgo(t *testing.T) {
	pool, evicted := NewPool(10), ""
	hold := func(owner, name string, size int64) (h *Holding) {
		h = pool.Hold(owner, func() {
			evicted += name
			h.Release()
		})
		require.True(t, h.Grow(size))
		return h
	}
	hold("modest", "a", 2)
	b := hold("greedy", "b", 3)
	c := hold("greedy", "c", 3)
	b.Touch()
	hold("greedy", "d", 2)
	assert.Empty(t, evicted)
	hold("new", "e", 1)
	assert.Equal(t, "c", evicted)
	assert.False(t, c.Grow(1))
	hold("greedy", "f", 7)
	assert.Equal(t, "cbd", evicted)
}

func TestAPoolRefusesWhileTooMuchIsStillLeaving(t *testing.T) {
	pool := NewPool(8)
	slow := pool.Hold("a", func() {})
	require.True(t, slow.Grow(8))
	next := pool.Hold("a", func() {})
	require.True(t, next.Grow(1))
	assert.False(t, next.Grow(1))
	slow.Release()
	slow.Release()
	assert.True(t, next.Grow(1))
	next.Release()
	assert.Empty(t, pool.owners)
	assert.Empty(t, pool.leavingOf)
	assert.Zero(t, pool.held+pool.leaving)
}

func TestAnOwnerWaitsBehindItsOwnTurnsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(Limits{Each: 1, All: 2})
		gets := func(owner string) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			end, err := turns.Take(ctx, owner)
			if err == nil {
				t.Cleanup(end)
			}
			return err == nil
		}
		assert.Equal(t, []bool{true, false, true, false}, []bool{gets("a"), gets("a"), gets("b"), gets("c")})
	})
}

func TestAnOwnerIsHeldToItsCoresOnceItsBurstIsSpent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(Limits{Each: 1, All: 1, Cores: 0.5, Burst: 3 * time.Second})
		timeFor := func(owner string, count int) time.Duration {
			began := time.Now()
			for range count {
				end, err := turns.Take(t.Context(), owner)
				require.NoError(t, err)
				turns.Charge(owner, time.Second)
				end()
			}
			return time.Since(began)
		}
		assert.Zero(t, timeFor("a", 3))
		assert.InDelta(t, 20, timeFor("a", 11).Seconds(), 1)
		assert.Zero(t, timeFor("b", 3))
	})
}

func TestATurnIsChargedForItsWork(t *testing.T) {
	turns := NewTurns(Limits{Each: 1, All: 1, Cores: 1e-6})
	end, err := turns.Take(t.Context(), "a")
	require.NoError(t, err)
	for began := threadTime(); threadTime()-began < time.Millisecond; {
		continue
	}
	end()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err = turns.Take(ctx, "a")
	assert.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestOnlyTheOwnerThatIsSlowToLeaveIsRefused(t *testing.T) {
	pool := NewPool(16)
	hold := func(owner string) bool { return pool.Hold(owner, func() {}).Grow(1) }
	for range 21 {
		require.True(t, hold("greedy"))
	}
	assert.False(t, hold("greedy"))
	for range 4 {
		assert.True(t, hold("modest"))
	}
	assert.False(t, hold("new"), "what is still to be released stays bounded")
}
