package verifier

import (
	"sync"
	"time"
)

const (
	// crowded is the load at which one core is no longer plenty.
	crowded = 0.45
	// keepCores is how long the others are kept after they were last wanted.
	keepCores = 10 * time.Second
)

// cores keeps the process on one core until it has work for more. With spare
// ones, the runtime wakes threads to look for work each time that it wakes.
type cores struct {
	most int
	set  func(n int) int // runtime.GOMAXPROCS, or nil to leave that alone

	mu          sync.Mutex
	wantedUntil time.Duration
	inUse       int
}

// adjust is told now and then whether more than one core would help.
func (c *cores) adjust(now time.Duration, wanted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if wanted {
		c.wantedUntil = now + keepCores
	}
	n := 1
	if now < c.wantedUntil {
		n = c.most
	}
	if c.set != nil && n != c.inUse {
		c.inUse = n
		c.set(n)
	}
}
