package admit

import "time"

const (
	// A rise counts for at most this share of a step. A longer route raises the wait at once, and a queue bit by bit.
	steepest = 0.5
	// forgetting is how much growth is forgotten in a second, so that the changes of a route do not add up.
	forgetting = 20 * time.Millisecond
	// wary divides the growth that means overload, while overload is to be expected.
	wary = 5
)

// A finding is what a gauge makes of a reading.
type finding uint8

const (
	noQueue   finding = iota
	queued            // there may be a queue, and work should be refused
	onlyDelay         // refusing did not shorten the wait
)

// A gauge tells a queue from a delay, given only how long work waits. It suspects a wait that keeps growing, or that
// stands high for long. Refusing work then settles the question: a queue shortens, and a delay does not.
type gauge struct {
	// floor is the part of the wait that refusing does not remove, as far as is known.
	wait, floor time.Duration
	grown       time.Duration
	stood       int // readings in a row in which the wait stood high

	// Since the wait became suspect, it has peaked at high, and has then been down to low. One of them last moved at movedAt.
	draining           bool
	high, low, movedAt time.Duration
}

func (g *gauge) queue() time.Duration { return g.wait - g.floor }

// read takes the wait. Delay is how long a change in what is admitted takes to show in it.
func (g *gauge) read(k kind, now, wait, delay time.Duration, expected bool) finding {
	rise := min(wait-g.wait, time.Duration(steepest*float64(k.step)))
	g.wait, g.floor, g.grown = wait, min(g.floor, wait), max(g.grown+rise-forgetting*k.step/time.Second, 0)
	if !g.draining && !g.suspects(k, expected) {
		return noQueue
	}
	notch := k.growth / wary / wary // the least change that counts
	switch {
	case !g.draining || wait > g.high+notch:
		g.draining, g.high, g.low, g.movedAt = true, wait, wait, now
	case g.queue() > notch && wait < g.low-notch:
		g.low, g.movedAt = wait, now
	case g.queue() <= notch || now-g.movedAt > 2*delay+g.queue():
		halved := g.low-g.floor < (g.high-g.floor)/2 || g.queue() <= notch
		if *g = (gauge{wait: wait, floor: wait}); halved {
			return noQueue
		}
		return onlyDelay
	}
	return queued
}

func (g *gauge) suspects(k kind, expected bool) bool {
	g.stood, g.high = g.stood+1, max(g.high, g.wait)
	// The backlog of a pause needs no help if it goes by itself, by a fifth of the time that passes.
	going := g.stood >= k.patience && g.high-g.wait > time.Duration(k.patience)*k.step/5
	if g.queue() < k.standing || going {
		g.stood, g.high = 0, 0
	}
	return g.stood >= k.patience || g.grown >= k.growth || expected && g.grown >= k.growth/wary
}
