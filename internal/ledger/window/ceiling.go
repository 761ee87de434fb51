package window

import "time"

const (
	// A ceiling aims at a queue of held, and has room for a save or two more.
	held, leastCeiling = deep / 2, 1 << 10
	// It rises by a part in slowRise each round, or doubles while the queue is under half of that.
	slowRise = 16
	// A deep wait that a ceiling has not ended in vainRounds is the route's, or others' queue.
	vainRounds = 3
)

// A ceiling keeps a lasting queue off a link with a deep buffer. The windows of many clients can fill such a link for longer
// than a caller waits, even at their least, and what is on it can be neither overtaken nor given up. A ceiling is set when
// every answer of a round has taken deep more than the route.
type ceiling struct {
	bytes int // 0 if there is none
	route time.Duration
	// It was set at a wait of setAt, which has stayed deep for so many rounds since.
	setAt   time.Duration
	deepFor int
}

func (c *ceiling) over(window int) int {
	if c.bytes == 0 {
		return window
	}
	return min(window, c.bytes)
}

// follow takes a round's fastest answer, the bytes a second that it carried, and the window.
func (c *ceiling) follow(fastest time.Duration, rate float64, window int) {
	if c.route == 0 || fastest < c.route {
		c.route = fastest
	}
	switch queue := fastest - c.route; {
	case queue >= deep && (c.setAt == 0 || fastest > c.setAt+held):
		c.bytes, c.setAt, c.deepFor = c.over(leastCeiling+int(rate*(c.route+held).Seconds())), fastest, 0
	case queue >= deep:
		if c.deepFor++; c.deepFor >= vainRounds {
			*c = ceiling{route: fastest}
		}
	case queue < slack || c.bytes > window:
		*c = ceiling{route: c.route}
	case queue < held/2:
		c.bytes, c.setAt = 2*c.bytes, 0
	default:
		c.bytes, c.setAt = c.bytes+c.bytes/slowRise, 0
	}
}
