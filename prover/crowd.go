package prover

import (
	"sync"
	"time"
)

// crowdLasts is how long a program counts as one that makes many checks at once, after two have overlapped.
const crowdLasts = time.Second

// A crowd tells whether a program's checks overlap. Such a program must not spin: Go then serves its other sockets and
// timers up to 15 ms late. See journal/probe.md.
type crowd struct {
	mu    sync.Mutex
	open  int
	until time.Time
}

var checks crowd

// enter counts a check until leave is called.
func (c *crowd) enter() (leave func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.open--; c.open > 0 {
			c.until = time.Now().Add(crowdLasts)
		}
	}
}

// alone reports whether no checks overlap, or have lately.
func (c *crowd) alone() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.open <= 1 && !time.Now().Before(c.until)
}
