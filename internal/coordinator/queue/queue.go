// Package queue is where a coordinator's costly work waits for a core. The length of that wait is
// the one measure of the coordinator's load: while it is too long, new asks are refused at once.
package queue

import (
	"math"
	"sync"
	"time"
)

const (
	// The coordinator is flooded once the wait has been over target for patience, and until it has not for wary.
	// Before that it may be the backlog of a short stall, and asks are refused only over burstWait.
	target    = 20 * time.Millisecond
	patience  = 300 * time.Millisecond
	wary      = 2 * time.Second
	burstWait = 60 * time.Millisecond
	// A tenant that has lately had under fairShare of what the busiest has had is refused only at maxWait.
	fairShare = 0.8
	maxWait   = 500 * time.Millisecond
	// An ask's cost comes mostly with its submission, too late to stop a flood in time. So in a flood
	// the busiest tenants may run only speedUp times as fast as they lately have, and relax more for each
	// second since the wait was last too long.
	speedUp, relax = 1.3, 2
	// slowDown is their share of that rate from target to twice it. With none, the cores would idle a flight later.
	slowDown = 0.5
	// The half-lives of "lately" and of "now".
	lately, moment = 500 * time.Millisecond, 10 * time.Millisecond
	// clump is how many asks may come together at any rate.
	clump = 8

	// slice is how long each core works before it lets waiting requests be read.
	slice = time.Millisecond
)

// A Queue runs one piece of work on each core. It is safe for concurrent use.
type Queue struct {
	cores int
	yield func(resume func())

	mu                sync.Mutex
	idle              int // cores
	asks, submissions []waiter
	worked            time.Duration // since a core last gave way
	gave              time.Duration // how long that took
	unread            time.Duration // how long a request waits to be read: the less of the last two of those, since one may be a stall
	resumed           time.Time
	read, full        time.Time     // when the wait was last read, and last over target in a flood
	strain            time.Duration // for how long it has been over target
	tenants           map[string]*usage
}

type waiter struct {
	since time.Time
	turn  chan struct{}
}

// usage counts a tenant's admitted asks, with two half-lives.
type usage struct {
	lately, now float64
	at          time.Time
}

func (u *usage) age(now time.Time) {
	passed := float64(now.Sub(u.at))
	u.lately, u.now, u.at = u.lately*math.Exp2(-passed/float64(lately)), u.now*math.Exp2(-passed/float64(moment)), now
}

func (u *usage) speeding(factor float64) bool {
	return u.now > max(clump, factor*u.lately*float64(moment)/float64(lately))
}

// New returns a queue for so many cores, which give way by calling yield. That is AfterPendingReads, except in tests.
func New(cores int, yield func(resume func())) *Queue {
	return &Queue{cores: cores, idle: cores, yield: yield, tenants: map[string]*usage{}}
}

// HasRoom reports whether there is room for one more of a tenant's asks.
func (q *Queue) HasRoom(tenant string) bool { return q.take(tenant, 0) }

// Admit is HasRoom, and takes the room.
func (q *Queue) Admit(tenant string) bool { return q.take(tenant, 1) }

func (q *Queue) take(tenant string, asks float64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	now, used := time.Now(), q.tenants[tenant]
	if used == nil {
		used = &usage{}
		q.tenants[tenant] = used
	}
	used.age(now)
	wait := q.wait(now)
	full := wait > burstWait
	if flooded := q.flooded(now, wait); flooded && wait > target {
		full = wait > 2*target || used.speeding(slowDown)
	} else if flooded {
		full = used.speeding(speedUp + relax*now.Sub(q.full).Seconds())
	}
	if wait > maxWait || full && q.amongBusiest(used, now) {
		return false
	}
	used.lately, used.now = used.lately+asks, used.now+asks
	return true
}

// flooded takes a reading of the wait. Time under target undoes a quarter as much time over it, since a flood's wait comes in waves.
func (q *Queue) flooded(now time.Time, wait time.Duration) bool {
	passed, flooded := now.Sub(q.read), now.Sub(q.full) < wary
	if q.read = now; wait <= target {
		q.strain = max(q.strain-passed/4, 0)
	} else if q.strain = min(q.strain+min(passed, target), patience); flooded || q.strain == patience {
		q.full, flooded = now, true
	}
	return flooded
}

func (q *Queue) amongBusiest(used *usage, now time.Time) bool {
	for _, other := range q.tenants {
		if other.age(now); used.lately < fairShare*other.lately {
			return false
		}
	}
	return true
}

// Load returns the wait as a share of the longest that is ever accepted of the busiest tenant.
func (q *Queue) Load() float64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return float64(q.wait(time.Now())) / float64(burstWait)
}

func (q *Queue) wait(now time.Time) (wait time.Duration) {
	for _, line := range [...][]waiter{q.asks, q.submissions} {
		if len(line) > 0 {
			wait = max(wait, now.Sub(line[0].since))
		}
	}
	if now.Sub(q.resumed) < q.unread+target { // With nothing admitted, it would never be measured again.
		wait += q.unread
	}
	return wait
}

// Ask does the work of admitted asks, which must not block. They go first, since they are cheap and
// any backlog of submissions keeps them few.
func (q *Queue) Ask(work func()) {
	q.await(&q.asks)
	q.Work(work)
}

// AwaitSubmission returns once submissions have a core, which the caller must then give to Work.
func (q *Queue) AwaitSubmission() { q.await(&q.submissions) }

// Work does work that must not block, and gives the core back.
func (q *Queue) Work(work func()) {
	defer q.finish(time.Now())
	work()
}

func (q *Queue) await(line *[]waiter) {
	q.mu.Lock()
	if q.idle > 0 {
		q.idle--
		q.mu.Unlock()
	} else {
		turn := make(chan struct{})
		*line = append(*line, waiter{time.Now(), turn})
		q.mu.Unlock()
		<-turn
	}
}

// finish passes a core on. Unless it gave way now and then, a backlog would stand in the kernel, where
// nothing can be measured or refused. It keeps half as long as it gave, so a flood cannot starve the queue.
func (q *Queue) finish(began time.Time) {
	now := time.Now()
	q.mu.Lock()
	q.worked += now.Sub(began)
	giveWay := q.worked >= time.Duration(q.cores)*max(slice, q.unread/2)
	if giveWay {
		q.worked = 0
	} else {
		q.passOn()
	}
	q.mu.Unlock()
	if giveWay {
		q.yield(func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			q.resumed = time.Now()
			q.gave, q.unread = q.resumed.Sub(now), min(q.gave, q.resumed.Sub(now))
			q.passOn()
		})
	}
}

func (q *Queue) passOn() {
	for _, line := range [...]*[]waiter{&q.asks, &q.submissions} {
		if len(*line) > 0 {
			close((*line)[0].turn)
			*line = (*line)[1:]
			return
		}
	}
	q.idle++
}
