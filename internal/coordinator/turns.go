package coordinator

import (
	"runtime"
	"sync/atomic"
	"time"
)

// turns lets one goroutine for each core do costly work, in the order of arrival. A backlog then
// waits here, where it can be measured, and not in the scheduler, where it would hold up every
// refusal, heartbeat and answer from the ledger.
type turns struct {
	// cores holds, for each idle one, the time until which it need not give way.
	cores  chan time.Time
	waited atomic.Int64 // by the latest to get a turn
}

func newTurns(cores int) *turns {
	t := &turns{cores: make(chan time.Time, cores)}
	for range cores {
		t.cores <- time.Time{}
	}
	return t
}

// take waits for a turn and does the work, which must not block.
func (t *turns) take(work func()) {
	arrived := time.Now()
	keepUntil := <-t.cores
	defer func() { t.cores <- keepUntil }()
	// Unless it gives way, a single core ends each turn before anybody can queue for the next.
	// It then keeps a quarter of the time that it gave, so that a flood of cheap work cannot starve the queue.
	if now := time.Now(); now.After(keepUntil) {
		runtime.Gosched()
		keepUntil = time.Now().Add(time.Since(now) / 4)
	}
	t.waited.Store(int64(time.Since(arrived)))
	work()
}

// backlog returns the latest wait for a turn, or 0 if none was given since the last call.
func (t *turns) backlog() time.Duration { return time.Duration(t.waited.Swap(0)) }
