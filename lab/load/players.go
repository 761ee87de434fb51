package load

import "sync"

// mostIdle is how many players wait for work. It covers the usual swings in the number of open checks.
const mostIdle = 512

// players lets one goroutine play many checks, since growing a new one's stack costs more than the rest of an ask.
// Each waits on a channel of its own, and the last to finish goes first, while its stack is still in the cache.
type players[T any] struct {
	mu     sync.Mutex
	idle   []chan *T
	closed bool
}

// offer reports whether an idle player took the check.
func (p *players[T]) offer(next *T) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return false
	}
	p.idle[last] <- next
	p.idle = p.idle[:last]
	return true
}

// await returns a player's next check, or nil if it should end. Its own channel must have room for one. A fault leaves
// thousands of players behind, and each collection would move the stacks of all of them. See journal/lab.md.
func (p *players[T]) await(own chan *T) *T {
	p.mu.Lock()
	if p.closed || len(p.idle) >= mostIdle {
		p.mu.Unlock()
		return nil
	}
	p.idle = append(p.idle, own)
	p.mu.Unlock()
	return <-own
}

// close ends each player once it is idle.
func (p *players[T]) close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	for p.offer(nil) {
	}
}
