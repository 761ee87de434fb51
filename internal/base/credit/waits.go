package credit

import "time"

// The usual wait follows a rise so many times slower than time passes.
const usualSlowness = 50

// A queue is going away while so many times more is served than arrives.
const goingAway = 1.2

// waits is what a bank remembers of the wait.
type waits struct {
	// floor is the part that refusing does not remove, as far as is known, and usual the wait before any recent rise.
	floor, usual time.Duration
	// crept is how far usual has risen with the wait close ahead of it. A longer route leaves it far behind, and so adds little.
	crept time.Duration
	// It has risen so many times without a fall, last to risenTo.
	rises   int
	risenTo time.Duration
	// stood is how long there has been a long queue that was not going away. Time without one counts against it twice.
	stood time.Duration
	// The wait has peaked at high, and in a drain has then been down to low. One of them last moved at movedAt.
	high, low, movedAt time.Duration
}

// follow takes the claims of a step, whose wait is 0 if no work has been served.
func (w *waits) follow(k Kind, all Claim, elapsed time.Duration) {
	wait := all.Wait
	if wait == 0 {
		return
	}
	w.floor = min(w.floor, wait)
	change := min(wait-w.usual, elapsed/usualSlowness)
	w.usual += change
	if wait-w.usual < 2*k.Short {
		w.crept = max(w.crept+change, 0)
	}
	switch {
	case wait <= w.usual+k.notch()/2 || wait < w.risenTo-max(k.notch(), (w.risenTo-w.usual)/4):
		w.rises = 0
		w.risenTo = wait
	case wait > w.risenTo+k.notch()/2:
		w.rises++
		w.risenTo = wait
	}
	switch {
	case wait-w.floor <= k.Long:
		w.stood = max(w.stood-2*elapsed, 0)
	case all.Served < goingAway*all.Arrived:
		w.stood += min(elapsed, 2*k.Step)
	}
}

// moved takes a wait during a drain, and reports whether it is a new high or low. A backlog that is given up comes back
// in waves, and the trough between two is no floor, so a large rise starts over.
func (w *waits) moved(k Kind, wait time.Duration) bool {
	switch {
	case wait > min(w.high+k.notch(), w.low+Ledger.Long):
		w.high, w.low = wait, wait
	case wait < w.low-k.notch():
		w.low = wait
	default:
		return false
	}
	return true
}
