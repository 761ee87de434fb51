package queue

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// One core does 5,000 checks a second.
const (
	askCost, submissionCost = 30 * time.Microsecond, 170 * time.Microsecond
	flight                  = 40 * time.Millisecond
)

// A site is a queue with one core, on the clock of synctest.
type site struct {
	*Queue
	checks sync.WaitGroup
	mu     sync.Mutex
	waits  []time.Duration // of submissions
}

func newSite() *site {
	return &site{Queue: New(1, func(resume func()) { resume() })}
}

func (s *site) submit(work func()) {
	s.AwaitSubmission()
	s.Work(work)
}

// offer starts a tenant's checks at a rate, and returns the share that is admitted.
func (s *site) offer(tenant string, rate int, span time.Duration) float64 {
	admitted, count := 0, int(float64(rate)*span.Seconds())
	for range count {
		if time.Sleep(time.Second / time.Duration(rate)); !s.Admit(tenant) {
			continue
		}
		admitted++
		s.checks.Go(func() {
			s.Ask(func() { time.Sleep(askCost) })
			time.Sleep(flight)
			began := time.Now()
			s.submit(func() { time.Sleep(submissionCost) })
			s.mu.Lock()
			defer s.mu.Unlock()
			s.waits = append(s.waits, time.Since(began))
		})
	}
	return float64(admitted) / float64(count)
}

func TestAFloodIsHeldNearCapacityAndSparesASmallTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite()
		defer s.checks.Wait()
		s.checks.Go(func() { assert.InDelta(t, 1, s.offer("small", 200, 5*time.Second), 0) })
		s.offer("big", 30_000, 2*time.Second)
		s.mu.Lock()
		s.waits = nil
		s.mu.Unlock()
		assert.InDelta(t, 4500, 30_000*s.offer("big", 30_000, 2*time.Second), 400)
		s.mu.Lock()
		assert.Less(t, slices.Max(s.waits), 40*time.Millisecond)
		s.mu.Unlock()
		s.offer("big", 2000, 200*time.Millisecond)
		assert.InDelta(t, 1, s.offer("big", 2000, time.Second), 0)
	})
}

func TestTwoFloodsShareAlike(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite()
		defer s.checks.Wait()
		other := make(chan float64)
		go func() { other <- 5000 * s.offer("a", 5000, 3*time.Second) }()
		assert.InEpsilon(t, 20_000*s.offer("b", 20_000, 3*time.Second), <-other, 0.3)
	})
}

func TestAShortStallRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite()
		defer s.checks.Wait()
		for range 3 {
			time.AfterFunc(time.Second/2, func() { s.submit(func() { time.Sleep(50 * time.Millisecond) }) })
			assert.InDelta(t, 1, s.offer("big", 4000, time.Second), 0)
		}
	})
}

func TestTheQueueIsBoundedForEveryTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite()
		defer s.checks.Wait()
		s.offer("big", 1000, time.Second)
		for range 2 {
			s.checks.Go(func() { s.submit(func() { time.Sleep(time.Second) }) })
		}
		time.Sleep(maxWait / 2)
		assert.True(t, s.Admit("small"))
		time.Sleep(maxWait)
		assert.False(t, s.Admit("smaller"))
	})
}

// On one core no line forms: the backlog is in the kernel, and shows only in how long it takes to give way.
func TestRequestsThatAreNotYetReadCountAsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite()
		s.yield = func(resume func()) {
			time.Sleep(2 * burstWait)
			resume()
		}
		s.Ask(func() { time.Sleep(slice) })
		require.True(t, s.Admit("big"), "once may be a stall")
		s.Ask(func() { time.Sleep(slice) })
		require.False(t, s.Admit("big"))
		time.Sleep(3 * burstWait)
		require.True(t, s.Admit("big"))
	})
}

func TestEveryCoreThatGivesWayResumes(t *testing.T) {
	var done atomic.Int32
	q := New(2, AfterPendingReads)
	for range 20 {
		go func() {
			q.Ask(func() { time.Sleep(2 * slice) })
			done.Add(1)
		}()
	}
	require.Eventually(t, func() bool { return done.Load() == 20 }, time.Minute, time.Millisecond)
}
