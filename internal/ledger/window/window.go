// Package window says how many bytes of saves a client may have unanswered. A backlog then waits in the client, and
// not on the ledger's links, where heartbeats would wait behind it. It touches no socket or clock.
package window

import (
	"time"

	"regioncheck/internal/base/meter"
)

const (
	// slack is the queue that a window allows: a third of the silence that starts an election.
	slack = 60 * time.Millisecond
	// least is added to every window, in bytes, which also evens out those of several clients.
	least = 32 << 10
	// kept is how much of the size is remembered from one round to the next.
	kept = 0.8
	// The rate of all clients is taken over rateSpan, and counts usualSave bytes for each save.
	rateSpan, usualSave = 250 * time.Millisecond, 1 << 10
)

// A Window holds what the ledger has lately saved in the time of one save and the slack. So it grows quickly
// while answers come sooner than that, and shrinks while they come later. The zero value is ready.
type Window struct {
	open int // bytes
	size int
	// The bytes of this round. Repeats keep the size but do not raise it, since they cost the ledger far less.
	saved, answered int
	ends            time.Time

	share     int     // bytes
	rate      float64 // saves a second of all clients
	allServed uint64
	countedAt time.Time
}

// Take reports whether a request may be sent, and if so counts it.
func (w *Window) Take(bytes int) bool {
	if w.open >= least+max(w.size, w.saved, w.share) {
		return false
	}
	w.open += bytes
	return true
}

// Force counts bytes whether or not there is room.
func (w *Window) Force(bytes int) { w.open += bytes }

// Give ends a request, of which so many bytes were saved.
// It took so long, and would have taken distance with no queue.
func (w *Window) Give(now time.Time, bytes, saved int, took, distance time.Duration) {
	if now.After(w.ends) {
		w.size = max(int(kept*float64(w.size)), w.saved, min(w.size, w.answered))
		w.saved, w.answered, w.ends = 0, 0, now.Add(distance+slack)
	}
	// Late answers count for less. They come in clumps, which would each pass for the link's whole rate.
	worth := min((distance+slack).Seconds()/took.Seconds(), 1)
	w.open, w.saved, w.answered = w.open-bytes, w.saved+int(worth*float64(saved)), w.answered+int(worth*float64(bytes))
}

// Share lets a client that takes over from others begin where they were, and not grow for a dozen round trips while its
// backlog passes for overload. It gets its part of what all clients lately saved in the time of one save with no queue.
func (w *Window) Share(now time.Time, waiting int, all meter.Reading, distance time.Duration) {
	if span := now.Sub(w.countedAt); span >= rateSpan {
		w.rate = max(kept*w.rate, float64(all.Served-w.allServed)/span.Seconds())
		w.allServed, w.countedAt = all.Served, now
	}
	w.share = int(w.rate*distance.Seconds()*usualSave) * waiting / max(all.Waiting, waiting, 1)
}
