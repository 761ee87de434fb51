package queue

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func atOnce(resume func()) { resume() }

func start(t *testing.T, cores int, yield func(resume func())) *Queue {
	t.Helper()
	q := New(cores, yield)
	t.Cleanup(q.Close)
	return q
}

// hold takes a core until free is called.
func hold(q *Queue) (free func()) {
	freed := make(chan struct{})
	go q.Do(func() { <-freed })
	synctest.Wait()
	return func() { close(freed) }
}

// flood keeps a queue busy for so long, with ten items a millisecond.
func flood(line *Line[time.Time], span time.Duration) {
	const gap = 101 * time.Microsecond
	for range span / gap {
		line.Add(time.Now())
		time.Sleep(gap)
	}
}

// A record is of the batches that a line's work has got.
type record struct {
	mu            sync.Mutex
	done, largest int
	longest       time.Duration
}

func (r *record) work(came []time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.done, r.largest, r.longest = r.done+len(came), max(r.largest, len(came)), max(r.longest, time.Since(came[0]))
}

func TestWorkWaitsForThePeriodOnlyUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var light, heavy record
		q := start(t, 2, atOnce)
		lightLine, heavyLine := NewLine(q, 1, light.work), NewLine(q, 1, heavy.work)
		trickle := func() {
			for range 1000 {
				lightLine.Add(time.Now())
				time.Sleep(itemTime)
			}
		}
		trickle()
		flood(heavyLine, 1010*time.Millisecond)
		time.Sleep(busyItems * itemTime)
		trickle()
		synctest.Wait()
		require.Equal(t, []any{2000, 1, time.Duration(0)}, []any{light.done, light.largest, light.longest})
		require.Equal(t, []int{10_000, 30}, []int{heavy.done, heavy.largest})
		require.LessOrEqual(t, heavy.longest, period)
	})
}

func TestOneTurnTakesWorkThroughTheLaterLinesAndAPromptLineWaitsForNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var staged, prompt record
		q := start(t, 2, atOnce)
		var second *Line[time.Time]
		first := NewLine(q, 1, func([]time.Time) { second.Add(time.Now()) })
		second = NewLine(q, 1, staged.work)
		promptLine := NewLine(q, 1, prompt.work)
		promptLine.Prompt = true
		for range 20 {
			flood(first, 10*time.Millisecond)
			promptLine.Add(time.Now())
		}
		time.Sleep(period)
		synctest.Wait()
		require.Greater(t, staged.done, 60)
		require.Equal(t, 20, prompt.done)
		require.Zero(t, staged.longest+prompt.longest)
	})
}

func TestAnUnhurriedLineGetsTheWorkOfTwoTurnsButNoWaitWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var staged record
		q := start(t, 2, atOnce)
		var second *Line[time.Time]
		first := NewLine(q, 1, func(items []time.Time) { second.Add(slices.Repeat([]time.Time{time.Now()}, len(items))...) })
		second = NewLine(q, 1, staged.work)
		second.Unhurried = true
		first.Add(time.Now())
		synctest.Wait()
		require.Equal(t, 1, staged.done)
		flood(first, 1010*time.Millisecond)
		time.Sleep(2 * period)
		synctest.Wait()
		require.Equal(t, []any{10_001, 60, period}, []any{staged.done, staged.largest, staged.longest})
	})
}

func TestDearItemsComeInSmallerBatchesAndHoldUpNoOtherLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cheap record
		q := start(t, 1, atOnce)
		cheapLine := NewLine(q, 1, cheap.work)
		dear := NewLine(q, 1, func(items []int) { time.Sleep(time.Duration(len(items)) * time.Millisecond) })
		dear.Add(0)
		time.Sleep(time.Second)
		dear.Add(make([]int, 1000)...)
		for range 100 {
			cheapLine.Add(time.Now())
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, 100, cheap.done)
		require.LessOrEqual(t, cheap.longest, longestBatch)
	})
}

// A socket has one item for each try while it is full.
type socket struct {
	full, quiet atomic.Bool
	tries       atomic.Int32
}

func (s *socket) try() bool {
	s.tries.Add(1)
	return s.full.Load()
}

func TestASocketIsReadInTurnsOnlyWhileItAndTheQueueAreBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var others, own record
		var s socket
		q := start(t, 2, atOnce)
		line, read, reader := NewLine(q, 1, others.work), NewLine(q, 1, own.work), q.NewReader(s.quiet.Store)
		s.full.Store(true)
		for range 2 {
			require.False(t, reader.Read(s.try), "the queue is idle")
		}

		var flooding sync.WaitGroup
		flooding.Go(func() { flood(line, time.Second) })
		time.Sleep(100 * time.Millisecond)
		require.False(t, reader.Read(s.try), "the socket has been silent")
		for range 100 {
			require.True(t, reader.Read(s.try))
			require.True(t, s.quiet.Load())
			read.Add(time.Now())
		}
		require.Equal(t, int32(100), s.tries.Load())

		s.full.Store(false)
		began := time.Now()
		require.False(t, reader.Read(s.try))
		require.Equal(t, patience*period, time.Since(began))
		require.False(t, s.quiet.Load())
		flooding.Wait()
		time.Sleep(period)
		synctest.Wait()
		require.Equal(t, 100, own.done)
		require.Zero(t, own.longest, "what is read belongs to that very turn")
		require.LessOrEqual(t, others.longest, period)
	})
}

func TestReadersThatHangDelayATurnByOnePeriodAtMost(t *testing.T) {
	for leaves, most := range map[bool]time.Duration{true: period, false: 2 * period} {
		synctest.Test(t, func(t *testing.T) {
			var others record
			q := start(t, 2, atOnce)
			line := NewLine(q, 1, others.work)
			var all sync.WaitGroup
			for i := range 4 { // One of them passes every gate.
				all.Go(func() {
					reader := q.NewReader(func(bool) {})
					time.Sleep(time.Duration(i) * period)
					for range 50 {
						if reader.Read(func() bool { return true }); leaves {
							reader.Leave()
						}
						time.Sleep(7 * period / 2)
					}
				})
			}
			flood(line, 1010*time.Millisecond)
			all.Wait()
			time.Sleep(most)
			synctest.Wait()
			require.Equal(t, 10_000, others.done)
			require.LessOrEqual(t, others.longest, most)
		})
	}
}

func TestABacklogIsSharedAmongTheCoresAndWaitsForNoPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores, count, each = 4, 8 * largestBatch, time.Microsecond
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
		require.Zero(t, time.Since(began))
		done.Wait()
		require.EqualValues(t, cores, most.Load())
		require.LessOrEqual(t, time.Since(began), count/cores*each)
	})
}

func TestALineOfCostlyItemsSpreadsAShortBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, began := start(t, 4, atOnce), time.Now()
		var done sync.WaitGroup
		line := NewLine(q, 1, func(items []int) {
			time.Sleep(time.Duration(len(items)) * time.Microsecond)
			done.Add(-len(items))
		})
		line.Batch = 8
		done.Add(32)
		line.Add(make([]int, 32)...)
		done.Wait()
		require.Equal(t, 8*time.Microsecond, time.Since(began))
	})
}

func TestAFloodInOneLineDoesNotStopAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, flooded, before := start(t, 1, atOnce), 0, -1
		flood := NewLine(q, 1, func(items []int) { flooded += len(items) })
		other := NewLine(q, 4, func([]int) { before = flooded })
		free := hold(q)
		flood.Add(make([]int, 100*largestBatch)...)
		other.Add(0)
		free()
		synctest.Wait()
		require.Equal(t, largestBatch, before)
		reading := q.Reading()
		require.Equal(t, []int{100*largestBatch + 5, 100*largestBatch + 5}, []int{reading.Arrived, reading.Served})
	})
}

func TestAFloodFromOneCallerDoesNotHoldUpAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, done := start(t, 1, atOnce), []int{}
		line := NewLine(q, 1, func(items []int) { done = append(done, items...) })
		free := hold(q)
		for i := range 100 * largestBatch {
			line.AddFor("loud", i)
		}
		time.Sleep(time.Second)
		line.AddFor("quiet", -1)
		require.Equal(t, time.Second, q.Wait())
		free()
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
		time.Sleep(unread)
		synctest.Wait()
		require.Zero(t, q.Wait(), "once may be a stall")
		q.Do(func() { time.Sleep(slice) })
		time.Sleep(unread)
		synctest.Wait()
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
