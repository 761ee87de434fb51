package queue

import "time"

// patience is how many turns a socket may be empty before it is left to wake its reader again. Waking a thread costs as
// much as that many reads in vain.
const patience = 8

// A gate is where readers wait for one turn.
type gate struct {
	open    chan struct{}
	readers int // that wait, or have not yet finished
}

func newGate() *gate { return &gate{open: make(chan struct{})} }

// A Reader has a busy socket read just before each turn, so that what arrives meanwhile wakes no thread. It belongs to the
// socket's own goroutine, which can delay a turn by one period at most.
type Reader struct {
	queue *Queue
	quiet func(bool)

	isQuiet bool
	asked   time.Time // when Read was last called
	passed  *gate     // whose turn waits for this reader
}

// NewReader takes the function that stops and resumes the socket's waking of threads.
func (q *Queue) NewReader(quiet func(bool)) *Reader { return &Reader{queue: q, quiet: quiet} }

// Read calls try before each turn, until that reports that it has read something. try must not wait. The turn begins once
// the caller has handed on what it got, and has called Read or Leave.
//
// Read returns false if the socket or the queue is not busy. The caller then waits for the socket itself.
func (r *Reader) Read(try func() bool) bool {
	chatty := r.isQuiet || time.Since(r.asked) < patience*period
	r.asked = time.Now()
	for tries := 0; chatty && tries < patience && r.awaitTurn(); tries++ {
		if try() {
			return true
		}
	}
	r.Leave()
	r.setQuiet(false)
	return false
}

func (r *Reader) awaitTurn() bool {
	q, now := r.queue, time.Now()
	q.mu.Lock()
	r.leave()
	if !q.busy(now) {
		q.mu.Unlock()
		return false
	}
	r.passed = q.next
	r.passed.readers++
	q.tickLater(now)
	q.mu.Unlock()
	r.setQuiet(true)
	<-r.passed.open
	return true
}

func (r *Reader) setQuiet(quiet bool) {
	if quiet != r.isQuiet {
		r.isQuiet = quiet
		r.quiet(quiet)
	}
}

// Leave lets the turn begin without this reader. Call it before anything that may take long.
func (r *Reader) Leave() {
	if r.passed != nil {
		r.queue.mu.Lock()
		defer r.queue.mu.Unlock()
		r.leave()
	}
}

func (r *Reader) leave() {
	if g := r.passed; g != nil {
		if g.readers--; g.readers == 0 && g == r.queue.last {
			r.queue.begin()
		}
		r.passed = nil
	}
}
