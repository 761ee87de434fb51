package admit

import "time"

// A wait creeps once the least of a period has risen so many times.
const creepPeriod, creepRises = time.Second, 6

// A creep tells a load that is just over the capacity from a longer route. A route raises the wait once, and a queue again and again.
type creep struct {
	until, least time.Duration // of this period
	level        time.Duration // where the wait last rose or fell to
	rises        int
}

// follow takes a reading's wait.
func (c *creep) follow(now, wait time.Duration, k kind) {
	if now < c.until {
		c.least = min(c.least, wait)
		return
	}
	switch {
	case c.least > c.level+k.notch():
		c.level, c.rises = c.least, c.rises+1
	case c.least < c.level-k.short:
		c.level, c.rises = c.least, 0
	}
	c.until, c.least = now+creepPeriod, wait
}

func (c *creep) creeps() bool { return c.rises >= creepRises }
