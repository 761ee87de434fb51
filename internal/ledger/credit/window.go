package credit

import "time"

const (
	// A window holds what is saved in slack and so many delays. A write that just misses one sync takes two delays, and
	// the third lets the rate grow. On a short route the slack is the most that queues on a full link.
	delays = 3
	slack  = 30 * time.Millisecond
	// leastWindow is in bytes.
	leastWindow = 16 << 10
	// A window is sent in so many pieces at least, so that one piece's time on a thin link is not taken for delay.
	pieces = 8
	// The window grows by at most so many times what is answered. A leap would reach the link as one burst.
	growth = 2
	// Measuring the delay leaves the link idle for one delay. So it is done once in measureDelays, or in measureEvery if that is longer.
	measureDelays, measureEvery = 12, 300 * time.Millisecond
)

// A Window bounds the bytes that are on their way, so that a backlog waits with its owner and not in the network.
// There tenants can take turns, its length is known, and no heartbeat waits behind it.
//
// Its size is the best recent rate times a few delays. A late answer may mean a longer route, which needs a larger
// window, or a full link, which needs a smaller one. So the delay is raised only by a piece that had nothing ahead of
// it. When answers are late and the window is full, it drains, so that the next piece is such a one.
//
// The zero value is ready.
type Window struct {
	open, size int // bytes
	done       throughput
	delay      time.Duration
	measuredAt time.Time
	draining   bool
}

// A Flight is a piece on its way.
type Flight struct {
	bytes int
	sent  time.Time
	alone bool
}

// Size is in bytes.
func (w *Window) Size() int { return max(w.size, leastWindow) }

// Piece is the size in bytes at which another piece should be started.
func (w *Window) Piece() int { return w.Size() / pieces }

// Delay is how long an answer takes when nothing is ahead of it.
func (w *Window) Delay() time.Duration { return w.delay }

// HasRoom reports whether another piece may be sent.
func (w *Window) HasRoom() bool { return w.open == 0 || !w.draining && w.open < w.Size() }

// Send counts a piece, which must end in Answer or Drop.
func (w *Window) Send(now time.Time, bytes int) Flight {
	f := Flight{bytes, now, w.open == 0}
	w.open += bytes
	w.draining = w.draining && !f.alone
	return f
}

// Drop ends a piece that got no answer.
func (w *Window) Drop(f Flight) { w.open -= f.bytes }

// Answer ends a piece that is done.
func (w *Window) Answer(now time.Time, f Flight) {
	took := now.Sub(f.sent)
	switch {
	case f.alone:
		w.delay = took
		if !w.HasRoom() {
			w.measuredAt = now
		}
	case took < w.delay:
		w.delay = took
	case !w.HasRoom() && took > 2*w.delay+slack/2 && now.Sub(w.measuredAt) > max(measureDelays*w.delay, measureEvery):
		w.draining = true
	}
	w.Drop(f)
	w.Witness(now, f.bytes)
}

// Witness counts bytes that are done, whoever sent them. A follower's window is thus open by the time that it leads.
func (w *Window) Witness(now time.Time, bytes int) {
	w.done.add(now, float64(bytes), w.delay)
	rate := max(w.done.best(), w.done.amount/max(w.delay, shortestRound).Seconds())
	w.size = min(w.Size()+growth*bytes, int(rate*(slack+delays*w.delay).Seconds()))
}
