package ledger

import (
	"context"
	"slices"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

const (
	tellEvery = 100 * time.Millisecond
	// marksTimeout lets a coordinator give up a connection that hangs, make another and tell its marks.
	marksTimeout = 3 * time.Second
	// answerTimeout is for a survivor whose machine is busy.
	answerTimeout = 6 * time.Second
)

// tellMarks shows replicas that have no leader which of their entries are committed, until the client is closed.
// It tells the leader too while no request does, since that may be about to serve others from a rollback.
func (c *Client) tellMarks() {
	ticker := time.NewTicker(tellEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-c.closed:
			return
		}
		own, others := c.memory.all()
		if c.worker.Load() {
			own = nil
		}
		marks := entry.AppendMarks(entry.AppendMarks(nil, own), others)
		if link, kind, _ := c.route(rpc.KindMarks); link != nil && (!c.answered.Load() || c.Absent()) {
			link.Send(kind, marks)
		}
		c.mu.Lock()
		for _, s := range c.servers {
			if b := s.announcement; b != nil && !b.Leader && !b.Relays {
				s.link.Send(rpc.KindMarks, marks)
			}
		}
		c.mu.Unlock()
	}
}

// AwaitStatus is Status, but gives the replicas longer if none answers.
func (c *Client) AwaitStatus(ctx context.Context) (Status, error) {
	status, err := c.Status(ctx)
	if err == nil && !slices.ContainsFunc(status.Members, func(m Member) bool { return m.Up }) {
		return c.statusWithin(ctx, answerTimeout)
	}
	return status, err
}

// AwaitMarks is AwaitStatus, once running coordinators have had the time to confirm what they can.
func (c *Client) AwaitMarks(ctx context.Context) (Status, error) {
	for began := time.Now(); ; {
		status, err := c.AwaitStatus(ctx)
		if err != nil || time.Since(began) > marksTimeout ||
			!slices.ContainsFunc(status.Members, func(m Member) bool { return m.Unconfirmed > 0 && !m.Excluded }) {
			return status, err
		}
		if err := sleep.For(ctx, tellEvery); err != nil {
			return status, err
		}
	}
}
