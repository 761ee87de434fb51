// Package queue has a coordinator's costly work done in turns.
//
// In a turn, one core takes a batch from each line, in order. While there is little work, a turn begins as soon as there
// is any. Under load one begins each period, and busy sockets are read only then. So a batch is what the whole coordinator
// got in that time, and cores sleep in between. A turn that finds more than a batch in a line begins another at once, on
// another core. journal/coordinator-turns.md has the gain.
package queue

import (
	"sync"
	"time"

	"regioncheck/internal/base/meter"
)

const (
	// period is the time between a busy queue's turns. A check waits for three of them, for half a period each on average.
	period = 3 * time.Millisecond
	// Turns keep to the period while the lines get over busyRate items a second, which is about 400 checks. That begins once
	// they are busyItems ahead of that rate.
	busyRate, busyItems = 2000, 64
	itemTime            = time.Second / busyRate

	// slice is how long each core works before it lets waiting requests be read.
	slice = time.Millisecond
	// unreadLife is how long a measurement of that counts, beyond its own length. An idle queue makes none.
	unreadLife = 20 * time.Millisecond
)

// A Queue has at most one turn on each core. It is safe for concurrent use.
type Queue struct {
	cores  int
	yield  func(resume func())
	load   meter.Meter
	chores *Line[func()]
	wake   chan []line // gives a turn to a loop, or with nil ends one

	mu    sync.Mutex
	lines []line
	idle  int  // cores
	owed  bool // A turn could not begin for lack of one.

	paidUntil time.Time // when the items so far would have come at busyRate
	timer     *time.Timer
	ticking   bool      // The timer is set.
	ticked    time.Time // when it was last due
	// Readers wait at the next gate. Those of the last one read, and then its turn begins.
	next, last *gate

	worked  time.Duration // since a core last gave way
	gave    time.Duration // how long that took
	unread  time.Duration // how long a request waits to be read: the less of the last two of those, since one may be a stall
	resumed time.Time
}

// New returns a queue for so many cores, which give way by calling yield. That is AfterPendingReads, except in tests.
func New(cores int, yield func(resume func())) *Queue {
	q := &Queue{cores: cores, idle: cores, yield: yield, wake: make(chan []line, 2*cores), next: newGate(), last: newGate()}
	for range cores { // They last, since growing a new goroutine's stack costs as much as an ask.
		go func() {
			for lines := <-q.wake; lines != nil; lines = <-q.wake {
				q.takeTurn(lines)
			}
		}()
	}
	q.chores = NewLine(q, 1, func(chores []func()) {
		for _, do := range chores {
			do()
		}
	})
	return q
}

// Close ends the loops. Work that is added later may never be done.
func (q *Queue) Close() {
	for range q.cores {
		q.wake <- nil
	}
}

// Do calls work, which must not block, in a turn. It returns when that is done.
func (q *Queue) Do(work func()) {
	done := make(chan struct{})
	q.chores.Add(func() {
		defer close(done)
		work()
	})
	<-done
}

// busy reports whether turns keep to the period. It needs mu, as do count, tickLater and begin.
func (q *Queue) busy(now time.Time) bool { return q.paidUntil.Sub(now) > busyItems*itemTime }

// count notes new items. It forgets all but twice busyItems, so the queue is idle soon after the load has ended.
func (q *Queue) count(now time.Time, items int) {
	ahead := max(q.paidUntil.Sub(now), 0) + time.Duration(items)*itemTime
	q.paidUntil = now.Add(min(ahead, 2*busyItems*itemTime))
}

// tickLater has tick called a period after it was last due.
func (q *Queue) tickLater(now time.Time) {
	if q.ticking {
		return
	}
	wait := max(q.ticked.Add(period).Sub(now), 0)
	q.ticking, q.ticked = true, now.Add(wait)
	if q.timer == nil {
		q.timer = time.AfterFunc(wait, q.tick)
	} else {
		q.timer.Reset(wait)
	}
}

// tick lets the readers read, and the last to finish begins the turn. If one is slow, the next tick does.
func (q *Queue) tick() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.ticking = false
	if q.last.readers > 0 || q.next.readers == 0 {
		q.begin()
	}
	if q.last = q.next; q.last.readers > 0 {
		q.tickLater(time.Now())
	}
	close(q.last.open)
	q.next = newGate()
}

// begin begins a turn, as soon as a core is free.
func (q *Queue) begin() {
	if q.owed = q.idle == 0; !q.owed {
		q.beginOver(q.lines...)
	}
}

// beginOver gives an idle core a turn over those lines.
func (q *Queue) beginOver(lines ...line) {
	q.idle--
	for _, l := range lines {
		l.expectTurn()
	}
	q.wake <- lines
}

func (q *Queue) takeTurn(lines []line) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, l := range lines {
		batch, items, units := l.take()
		if items == 0 {
			continue
		}
		q.mu.Unlock()
		began := time.Now()
		batch()
		took := time.Since(began)
		q.finish(took, units)
		q.mu.Lock()
		l.timed(items, took)
	}
	if q.idle++; q.owed {
		q.begin()
	}
}

// finish counts a batch. Now and then its core gives way, until the requests that have arrived are read. Without that, a
// backlog would stand in the kernel, where nothing can be measured or refused. Cores work for at least half as long as
// they gave way, so a flood of requests cannot starve the queue.
func (q *Queue) finish(took time.Duration, units int) {
	now := time.Now()
	q.load.Leave(now, units, q.Wait())
	q.mu.Lock()
	q.worked += took
	givesWay := q.worked >= time.Duration(q.cores)*max(slice, q.unread/2)
	if givesWay {
		q.worked = 0
	}
	q.mu.Unlock()
	if !givesWay {
		return
	}
	read := make(chan struct{})
	q.yield(func() { close(read) })
	<-read
	q.mu.Lock()
	defer q.mu.Unlock()
	q.resumed = time.Now()
	q.gave, q.unread = q.resumed.Sub(now), min(q.gave, q.resumed.Sub(now))
}

// Reading is the load on the cores. It includes a backlog in the kernel.
func (q *Queue) Reading() meter.Reading { return q.load.Read(time.Now()) }

// Wait is how long the oldest work has waited for a core, including its time in the kernel.
func (q *Queue) Wait() (longest time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	for _, l := range q.lines {
		longest = max(longest, l.longestWait(now))
	}
	return longest + q.unreadAt(now)
}

func (q *Queue) unreadAt(now time.Time) time.Duration {
	if now.Sub(q.resumed) > q.unread+unreadLife {
		return 0
	}
	return q.unread
}
