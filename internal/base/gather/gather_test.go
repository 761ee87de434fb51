package gather_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/base/gather"
)

// doubler takes a second over each batch, and notes the batches' sizes.
func doubler(sizes chan<- int) *gather.Gatherer[int, int] {
	return &gather.Gatherer[int, int]{Pace: time.Millisecond, Most: 4, Run: func(inputs []int) []gather.Result[int] {
		sizes <- len(inputs)
		time.Sleep(time.Second)
		results := make([]gather.Result[int], len(inputs))
		for i, n := range inputs {
			results[i].Value = 2 * n
		}
		return results
	}}
}

func TestCallsShareBatchesAndWaitOnlyForThePace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sizes := make(chan int, 10)
		g, began := doubler(sizes), time.Now()
		var calls sync.WaitGroup
		for n := range 7 {
			calls.Go(func() {
				got, err := g.Do(t.Context(), n)
				assert.NoError(t, err)
				assert.Equal(t, 2*n, got)
				if n <= 4 { // The first is alone, and the next four fill a batch.
					assert.Equal(t, time.Second, time.Since(began))
				}
			})
			synctest.Wait()
		}
		calls.Wait()
		assert.Equal(t, []int{1, 4, 2}, []int{<-sizes, <-sizes, <-sizes})
		assert.Equal(t, time.Second+time.Millisecond, time.Since(began))
	})
}

func TestACallerThatLeavesHarmsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := doubler(make(chan int, 10))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		for range 2 {
			go func() {
				_, err := g.Do(ctx, 1)
				assert.ErrorIs(t, err, context.DeadlineExceeded)
			}()
		}
		synctest.Wait()
		got, err := g.Do(t.Context(), 21)
		assert.NoError(t, err)
		assert.Equal(t, 42, got)
	})
}
