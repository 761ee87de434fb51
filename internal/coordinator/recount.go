package coordinator

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"regioncheck/internal/ledger"
)

const recountEvery = time.Second

// unanswered holds saves that were given up after they had been sent. The ledger may yet commit them, and tells nobody who
// asks again that its save is the first. So they are looked up, one at a time, to count their verdicts.
type unanswered struct {
	mu    sync.Mutex
	saves []*pending // one goroutine works on them while there are any
}

// count takes the verdict of a save that has ended, if that save made it.
func (c *Coordinator) count(p *pending) {
	if p.result.Saved.First {
		c.metrics.countVerdict(p.Record)
		p.score()
	} else if errors.As(p.result.Err, new(ledger.UnansweredError)) {
		u := &c.unanswered
		u.mu.Lock()
		defer u.mu.Unlock()
		if len(u.saves) == 0 {
			go c.recountAll()
		}
		if len(u.saves) < maxWaiting {
			u.saves = append(u.saves, p)
		}
	}
}

func (c *Coordinator) recountAll() {
	for u, left := &c.unanswered, 1; left > 0; {
		time.Sleep(recountEvery)
		u.mu.Lock()
		round := u.saves
		u.mu.Unlock()
		var open []*pending
		for _, p := range round {
			if !c.recount(p) {
				open = append(open, p)
			}
		}
		u.mu.Lock()
		u.saves = append(open, u.saves[len(round):]...)
		left = len(u.saves)
		u.mu.Unlock()
	}
}

// recount reports whether the save's fate is now known, or never will be. It waits for the ledger.
func (c *Coordinator) recount(p *pending) bool {
	terms, now := &p.Record.Challenge, c.Ledger.Now()
	saved, found, err := c.Ledger.Find(context.Background(), terms.ID)
	if found && bytes.Equal(saved.Body, p.proposed) { // A rival's record has another tag.
		c.metrics.countVerdict(p.Record)
	}
	return found || errors.Is(err, ledger.ErrClosed) || now.Ms > terms.ExpiresMs()
}
