// Package queue is where a coordinator's costly work waits for a core.
//
// Whoever has read some work does it at once, on the core that is already awake. A backlog wakes loops, of which there is one
// for each core, and a loop's batch is what is waiting by then.
package queue

import (
	"fmt"
	"math"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/internal/base/meter"
)

// Work is counted in units of about one ask, or 30 µs.
const (
	// backlog is the most work that is not worth waking another core for.
	backlog = 16
	// largestBatch is enough for nearly all that checking signatures together can gain.
	largestBatch = 128
)

const (
	// slice is how long each core works before it lets waiting requests be read.
	slice = time.Millisecond
	// unreadLife is how long a measurement of that counts, beyond its own length. An idle queue makes none.
	unreadLife = 20 * time.Millisecond
)

// A Queue runs one batch on each core. It is safe for concurrent use.
type Queue struct {
	cores  int
	yield  func(resume func())
	load   meter.Meter
	chores *Line[func()]
	wake   chan bool // gives a core to a loop, or with false ends one

	mu      sync.Mutex
	lines   []line
	next    int // the line whose turn it is
	waiting int // units
	idle    int // cores

	worked  time.Duration // since a core last gave way
	gave    time.Duration // how long that took
	unread  time.Duration // how long a request waits to be read: the less of the last two of those, since one may be a stall
	resumed time.Time
}

// New returns a queue for so many cores, which give way by calling yield. That is AfterPendingReads, except in tests.
func New(cores int, yield func(resume func())) *Queue {
	q := &Queue{cores: cores, idle: cores, yield: yield, wake: make(chan bool, 2*cores)}
	for range cores { // They last, since growing a new goroutine's stack costs as much as an ask.
		go func() {
			for <-q.wake {
				q.work(math.MaxInt)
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
		q.wake <- false
	}
}

// A Line holds one kind of work. Lines take turns, and so do the callers within a line, so a flood from one caller cannot
// hold up the others. Each caller's work is done in the order of its arrival.
type Line[T any] struct {
	queue   *Queue
	cost    int
	work    func([]T)
	count   int           // of the items that wait
	turns   []*waiting[T] // the next to be served is first
	callers map[any]*waiting[T]

	// Pace, if set, limits how often work may begin in an empty line, so that under load more of it shares a batch. A backlog
	// never waits for it. Set it before any work.
	Pace *rate.Limiter
	held bool // Its items wait for the pace, and do not count in the queue's waiting.
}

// waiting is one caller's items in a line.
type waiting[T any] struct {
	caller  any
	items   []T
	arrived []time.Time
}

type line interface {
	take(most int) (work func(), units int)
	longestWait(now time.Time) time.Duration
}

// NewLine adds a line whose items cost so many units each. Its work must not block. Add all lines before any work.
func NewLine[T any](q *Queue, cost int, work func([]T)) *Line[T] {
	l := &Line[T]{queue: q, cost: cost, work: work, callers: map[any]*waiting[T]{}}
	q.lines = append(q.lines, l)
	return l
}

// Add queues some items that belong to no one caller.
func (l *Line[T]) Add(items ...T) { l.AddFor(nil, items...) }

// AddFor queues at least one item of a caller, which is any comparable value. Call Run or Wake before blocking.
func (l *Line[T]) AddFor(caller any, items ...T) {
	q, now := l.queue, time.Now()
	q.load.Enter(now, len(items)*l.cost)
	q.mu.Lock()
	defer q.mu.Unlock()
	if l.Pace != nil && l.count == 0 {
		if wait := l.Pace.ReserveN(now, 1).DelayFrom(now); wait > 0 {
			l.held = true
			time.AfterFunc(wait, l.release)
		}
	}
	if l.count += len(items); !l.held {
		q.waiting += len(items) * l.cost
	}
	w := l.callers[caller]
	if w == nil {
		w = &waiting[T]{caller: caller}
		l.callers[caller], l.turns = w, append(l.turns, w)
	}
	w.items = append(w.items, items...)
	for range items {
		w.arrived = append(w.arrived, now)
	}
}

func (l *Line[T]) release() {
	q := l.queue
	q.mu.Lock()
	l.held, q.waiting = false, q.waiting+l.count*l.cost
	q.mu.Unlock()
	q.Wake()
}

func (l *Line[T]) take(most int) (work func(), units int) {
	count := min(l.count, max(most/l.cost, 1))
	if count == 0 || l.held {
		return nil, 0
	}
	batch := make([]T, 0, count)
	for l.count -= count; len(batch) < count; l.turns = l.turns[1:] {
		w := l.turns[0]
		n := min(len(w.items), count-len(batch))
		batch = append(batch, w.items[:n]...)
		clear(w.items[:n]) // Its array outlives them.
		if w.items, w.arrived = w.items[n:], w.arrived[n:]; len(w.items) > 0 {
			l.turns = append(l.turns, w)
		} else {
			delete(l.callers, w.caller)
		}
	}
	return func() { l.work(batch) }, count * l.cost
}

func (l *Line[T]) longestWait(now time.Time) (longest time.Duration) {
	for _, w := range l.turns {
		longest = max(longest, now.Sub(w.arrived[0]))
	}
	return longest
}

// Do calls work, which must not block, once it has a core. It returns when that is done.
func (q *Queue) Do(work func()) {
	done := make(chan struct{})
	q.chores.Add(func() {
		defer close(done)
		work()
	})
	q.Run()
	<-done
}

// Run sees to it that all that has been added gets done. The caller does it itself unless there is a backlog, so Run
// takes half a millisecond at most.
func (q *Queue) Run() { q.run(backlog) }

// Wake is Run for a new goroutine that is about to end. It leaves all the work to a loop, which takes over its thread.
func (q *Queue) Wake() { q.run(0) }

func (q *Queue) run(most int) {
	q.mu.Lock()
	waiting, free := q.waiting, q.idle > 0
	if waiting > 0 && free {
		q.idle--
	}
	q.mu.Unlock()
	switch {
	case !free: // Whoever next finishes a batch will find the work.
	case waiting > most:
		q.wake <- true
	case waiting > 0:
		defer crashOnPanic()
		q.work(most)
	}
}

// crashOnPanic keeps an HTTP server from surviving a panic that a line's work did not contain. That batch's core and calls
// would be lost for good.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		go func(stack []byte) { panic(fmt.Sprintf("%v\n\n%s", cause, stack)) }(debug.Stack())
	}
}

// work has a core, and does batches until none is left. Beyond so many units it leaves the core to a loop.
func (q *Queue) work(budget int) {
	for {
		q.mu.Lock()
		switch {
		case q.waiting == 0:
			q.idle++
			q.mu.Unlock()
			return
		case q.waiting > budget:
			q.mu.Unlock()
			q.wake <- true
			return
		}
		batch, units := q.take()
		if q.waiting >= backlog && q.idle > 0 {
			q.idle--
			q.wake <- true
		}
		q.mu.Unlock()
		began := time.Now()
		batch()
		if budget -= units; q.finish(began, units) {
			return
		}
	}
}

// take returns the next line's batch, and leaves the idle cores their share of a backlog. It needs mu, and work that waits.
func (q *Queue) take() (batch func(), units int) {
	shares := max(1, min(q.idle+1, q.waiting/backlog))
	for units == 0 {
		batch, units = q.lines[q.next].take(min(q.waiting/shares, largestBatch))
		q.next = (q.next + 1) % len(q.lines)
	}
	q.waiting -= units
	return batch, units
}

// finish counts a batch, and reports whether its core gives way. A loop then has the core once the requests that have
// arrived are read. Without that, a backlog would stand in the kernel, where nothing can be measured or refused. Cores work
// for at least half as long as they gave way, so a flood of requests cannot starve the queue.
func (q *Queue) finish(began time.Time, units int) (gaveWay bool) {
	now := time.Now()
	q.load.Leave(now, units, q.Wait())
	q.mu.Lock()
	q.worked += now.Sub(began)
	if gaveWay = q.worked >= time.Duration(q.cores)*max(slice, q.unread/2); gaveWay {
		q.worked = 0
	}
	q.mu.Unlock()
	if gaveWay {
		q.yield(func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			q.resumed = time.Now()
			q.gave, q.unread = q.resumed.Sub(now), min(q.gave, q.resumed.Sub(now))
			q.wake <- true
		})
	}
	return gaveWay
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
