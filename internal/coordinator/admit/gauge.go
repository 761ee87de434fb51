package admit

import "time"

const (
	// A rise counts for at most this share of a step. A longer route raises the wait at once, and a queue bit by bit.
	steepest = 0.5
	// Growth is forgotten so many times slower than time passes, so that the changes of a route do not add up.
	forgetting = 100
)

// A finding is what a gauge makes of a reading.
type finding uint8

const (
	noQueue finding = iota
	queued          // there may be a queue, and work should be refused
	hiccup          // the queue went before refusing could have had any effect
	delayed         // refusing did not end the wait
)

// A gauge tells a queue from a delay, given only how long work waits. It suspects a wait that keeps growing under a
// heavy load, or that stands high for long. Refusing work then settles the question: a queue shortens, and a delay does not.
type gauge struct {
	// floor is the part of the wait that refusing does not remove, as far as is known.
	wait, floor time.Duration
	grown       time.Duration
	stood       int // readings in a row in which the wait stood high

	// Since the wait became suspect, it has peaked at high, and has then been down to low. One of them last moved at movedAt.
	draining                    bool
	high, low, beganAt, movedAt time.Duration
}

func (g *gauge) queue() time.Duration { return g.wait - g.floor }

// read takes the wait. Delay is how long a change in what is admitted takes to show in it.
func (g *gauge) read(k kind, now, wait, delay time.Duration, heavy, swamped bool) finding {
	rise := min(wait-g.wait, time.Duration(steepest*float64(k.step)))
	g.wait, g.floor, g.grown = wait, min(g.floor, wait), max(g.grown+rise-k.step/forgetting, 0)
	switch notch := k.growth / 4; { // A notch is the least change that counts.
	case !g.draining:
		// If refusing takes seconds to show, it is no answer to a short queue.
		if !g.stands(k) && (!swamped || g.queue() < k.standing) && (!heavy || g.grown < max(k.growth, delay/10-k.step)) {
			return noQueue
		}
		g.draining, g.beganAt, g.movedAt, g.high, g.low = true, now, now, wait, wait
	case wait > g.high+notch:
		g.high, g.low, g.movedAt = wait, wait, now
	case g.queue() < (g.high-g.floor)/2 && now-g.beganAt < delay-k.step:
		*g = gauge{wait: wait, floor: g.floor}
		return hiccup
	case g.queue() > notch && wait < g.low-notch:
		g.low, g.movedAt = wait, now
	case g.queue() <= notch || now-g.movedAt > 2*delay+g.queue():
		left := g.queue()
		if *g = (gauge{wait: wait, floor: wait}); left > k.growth {
			return delayed
		}
		return noQueue
	}
	return queued
}

// stands counts a reading, and reports whether the wait has stood high for too long.
func (g *gauge) stands(k kind) bool {
	g.stood, g.high = g.stood+1, max(g.high, g.wait)
	// The backlog of a pause needs no help if it goes by itself, by a fifth of the time that passes.
	going := g.stood == k.patience && g.high-g.wait > time.Duration(k.patience)*k.step/5
	if g.queue() < k.standing || going {
		g.stood, g.high = 0, 0
	}
	return g.stood >= k.patience
}
