package verifier

import (
	"sync"
	"time"
)

const (
	// crowded is the load at which one core is no longer plenty.
	crowded = 0.45
	// fewCores is the step between one and all.
	fewCores = 4
	// keepCores is how long the others are kept after they were last wanted.
	keepCores = 10 * time.Second
)

// cores keeps the process on one core, and then on a few, until it has work for more. With spare
// ones, the runtime wakes threads to look for work each time that it wakes.
type cores struct {
	most int
	set  func(n int) int // runtime.GOMAXPROCS, or nil to leave that alone

	mu          sync.Mutex
	wantedUntil time.Duration
	inUse       int
}

// adjust is told now and then how many cores there is work for.
func (c *cores) adjust(now time.Duration, demand float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := 1
	switch {
	case demand > crowded*fewCores:
		n = c.most
	case demand > crowded:
		n = min(c.most, fewCores)
	}
	if n < c.inUse && now < c.wantedUntil {
		return
	}
	if c.wantedUntil = now + keepCores; c.set != nil && n != c.inUse {
		c.inUse = n
		c.set(n)
	}
}
