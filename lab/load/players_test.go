package load

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

func TestPlayersBeyondTheIdleLimitEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle := new(players[arrival])
		defer idle.close()
		var alive, played atomic.Int32
		for range 10 * mostIdle {
			alive.Add(1)
			go func() {
				defer alive.Add(-1)
				for own := make(chan *arrival, 1); idle.await(own) != nil; {
					played.Add(1)
				}
			}()
		}
		for range 3 * mostIdle {
			synctest.Wait()
			assert.True(t, idle.offer(new(arrival)))
		}
		synctest.Wait()
		assert.EqualValues(t, mostIdle, alive.Load())
		assert.EqualValues(t, 3*mostIdle, played.Load())
	})
}
