package queue

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func atOnce(resume func()) { resume() }

func start(t *testing.T, cores int, yield func(resume func())) *Queue {
	t.Helper()
	q := New(cores, yield)
	t.Cleanup(q.Close)
	return q
}

func TestALittleWorkIsDoneByWhoeverBroughtIt(t *testing.T) {
	q, done := start(t, 4, atOnce), 0
	line := NewLine(q, 1, func(items []int) { done += len(items) })
	line.Add(make([]int, backlog)...)
	q.Run()
	require.Equal(t, backlog, done)
}

func TestWakeLeavesEvenALittleWorkToALoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, done := start(t, 1, atOnce), make(chan int)
		line := NewLine(q, 1, func(items []int) { done <- items[0] })
		for i := range 3 {
			line.Add(i)
			q.Wake()
			require.Equal(t, i, <-done)
			synctest.Wait()
		}
	})
}

func TestABacklogIsSharedAmongTheCoresAndHoldsNoReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores, count, each = 4, 400, time.Microsecond
		q, began := start(t, cores, atOnce), time.Now()
		var working, most atomic.Int32
		var done sync.WaitGroup
		line := NewLine(q, 1, func(items []int) {
			if now := working.Add(1); now >= cores {
				most.Store(now)
			}
			time.Sleep(time.Duration(len(items)) * each)
			working.Add(-1)
			done.Add(-len(items))
		})
		done.Add(count)
		line.Add(make([]int, count)...)
		q.Run()
		require.Zero(t, time.Since(began))
		done.Wait()
		require.EqualValues(t, cores, most.Load())
		require.LessOrEqual(t, time.Since(began), (count/cores+largestBatch/2)*each)
	})
}

func TestAFloodInOneLineDoesNotStopAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, flooded, before := start(t, 1, atOnce), 0, -1
		flood := NewLine(q, 1, func(items []int) { flooded += len(items) })
		other := NewLine(q, 4, func([]int) { before = flooded })
		flood.Add(make([]int, 100*largestBatch)...)
		other.Add(0)
		require.Equal(t, 100*largestBatch+4, q.Reading().Arrived)
		q.Run()
		synctest.Wait()
		require.Equal(t, largestBatch, before)
		require.Equal(t, 100*largestBatch+4, q.Reading().Served)
	})
}

func TestAFloodFromOneCallerDoesNotHoldUpAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, done := start(t, 1, atOnce), []int{}
		line := NewLine(q, 1, func(items []int) { done = append(done, items...) })
		for i := range 100 * largestBatch {
			line.AddFor("loud", i)
		}
		time.Sleep(time.Second)
		line.AddFor("quiet", -1)
		require.Equal(t, time.Second, q.Wait())
		q.Run()
		synctest.Wait()
		require.Len(t, done, 100*largestBatch+1)
		require.Equal(t, largestBatch, slices.Index(done, -1))
		require.True(t, slices.IsSorted(slices.Delete(done, largestBatch, largestBatch+1)))
		require.Empty(t, line.callers)
	})
}

// On one core no line forms: the backlog is in the kernel, and shows only in how long it takes to give way.
func TestRequestsThatAreNotYetReadCountAsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unread = 100 * time.Millisecond
		q := start(t, 1, func(resume func()) {
			time.Sleep(unread)
			resume()
		})
		q.Do(func() { time.Sleep(slice) })
		require.Zero(t, q.Wait(), "once may be a stall")
		synctest.Wait()
		q.Do(func() { time.Sleep(slice) })
		require.Equal(t, unread, q.Wait())
		time.Sleep(2 * unread)
		require.Zero(t, q.Wait())
	})
}

func TestEveryCoreThatGivesWayResumes(t *testing.T) {
	var done atomic.Int32
	q := start(t, 2, AfterPendingReads)
	for range 20 {
		go func() {
			q.Do(func() { time.Sleep(2 * slice) })
			done.Add(1)
		}()
	}
	require.Eventually(t, func() bool { return done.Load() == 20 }, time.Minute, time.Millisecond)
}

func TestThePaceHoldsWorkOnlyUnderLoad(t *testing.T) {
	for gap, want := range map[time.Duration]int{2 * time.Millisecond: 1, 101 * time.Microsecond: 10} {
		synctest.Test(t, func(t *testing.T) {
			q, done, largest, longest := start(t, 2, atOnce), 0, 0, time.Duration(0)
			var mu sync.Mutex
			line := NewLine(q, 1, func(came []time.Time) {
				mu.Lock()
				defer mu.Unlock()
				done, largest, longest = done+len(came), max(largest, len(came)), max(longest, time.Since(came[0]))
			})
			line.Pace = rate.NewLimiter(1000, 8)
			for range 100 {
				line.Add(time.Now())
				q.Run()
				time.Sleep(gap)
			}
			time.Sleep(time.Millisecond)
			mu.Lock()
			defer mu.Unlock()
			require.Equal(t, []int{100, want}, []int{done, largest})
			require.Equal(t, want == 1, longest == 0)
			require.LessOrEqual(t, longest, time.Millisecond)
		})
	}
}
