package load

import (
	"sync/atomic"
)

// mostIdle is how many players wait for work. It covers the usual swings in the number of open checks.
const mostIdle = 128

// players lets one goroutine play many checks. Growing a new goroutine's stack would cost a fifth as much as being refused.
type players struct {
	next chan *arrival
	idle atomic.Int32
}

// offer reports whether an idle player took the check.
func (p *players) offer(a *arrival) bool {
	select {
	case p.next <- a:
		return true
	default:
		return false
	}
}

// await returns a player's next check, or nil if it should end. A fault leaves thousands of players behind, and each
// collection would move the stacks of all of them while new checks wait. See journal/lab.md.
func (p *players) await() *arrival {
	defer p.idle.Add(-1)
	if p.idle.Add(1) > mostIdle {
		return nil
	}
	return <-p.next
}
