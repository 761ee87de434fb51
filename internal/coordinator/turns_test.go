package coordinator

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestTurnsGoInOrderAndShowTheirBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, began := newTurns(2), time.Now()
		starts := make([]time.Duration, 5)
		var all sync.WaitGroup
		for i := range starts {
			all.Go(func() {
				turns.take(func() {
					starts[i] = time.Since(began)
					time.Sleep(time.Second)
				})
			})
			synctest.Wait()
		}
		all.Wait()
		assert.Equal(t, []time.Duration{0, 0, time.Second, time.Second, 2 * time.Second}, starts)
		assert.Equal(t, 2*time.Second, turns.backlog())
		assert.Zero(t, turns.backlog())
	})
}
