package ledger

import (
	"cmp"
	"context"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/window"
)

const (
	rehearseEvery = 2 * time.Millisecond
	// usualSave is the size of a dummy until a real save has been sent.
	usualSave = 700
)

// rehearse sends dummies for as long as the leader asks for them. They are as large as this client's saves, and go the same way
// to the same disks, so the leader learns what it can save before slow provers have submitted.
func (c *Client) rehearse() {
	defer c.claims.rehearsing.Store(false)
	var pace window.Rehearsal
	for ticks := time.Tick(rehearseEvery); ; <-ticks {
		grant, fresh := c.Grant()
		if !fresh || grant.Dummies == 0 {
			return
		}
		c.sendDummies(&pace, grant.Dummies)
	}
}

func (c *Client) sendDummies(pace *window.Rehearsal, rate float64) {
	o := &c.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting.Len() > 0 {
		return
	}
	size := cmp.Or(o.saveBytes, usualSave)
	due := pace.Due(time.Now(), rate, size, &o.window)
	if due == 0 {
		return
	}
	dummy := entry.Dummy(size - len(rpc.AppendSave(nil, new(entry.Dummy(0)))))
	for due > 0 {
		var request []byte
		count := 0
		for ; count < due && len(request) < requestBytes; count++ {
			request = rpc.AppendSave(request, &dummy)
		}
		due -= count
		o.window.Take(len(request))
		go c.saveDummies(request, count)
	}
}

func (c *Client) saveDummies(request []byte, count int) {
	ctx, cancel := context.WithTimeout(context.Background(), leastPatience)
	defer cancel()
	began := time.Now()
	_, _, err := c.try(ctx, rpc.KindSave, request)
	o := &c.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if err != nil {
		o.window.Drop(len(request))
	} else {
		o.window.Answer(began, time.Now(), len(request), len(request))
		o.dummies += count
	}
	c.startSender()
}
