package ledger

import (
	"context"
	"fmt"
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

// AwaitCoordinators names those that may have returned verdicts which a force would set aside, once the ones that run have
// had the time to tell their marks.
func (c *Client) AwaitCoordinators(ctx context.Context) ([]string, error) {
	for began := time.Now(); ; {
		status, err := c.AwaitStatus(ctx)
		var unheard []string
		for _, m := range status.Members {
			if m.InDoubt && !m.Excluded {
				unheard = append(unheard, m.Unheard...)
			}
		}
		if err != nil || len(unheard) == 0 || time.Since(began) > marksTimeout {
			return slices.Compact(slices.Sorted(slices.Values(unheard))), err
		}
		if err := sleep.For(ctx, tellEvery); err != nil {
			return nil, err
		}
	}
}

// ForceRecovery makes the named replicas take part without waiting for the peers that do not answer,
// and begins a new history. What only those peers hold is lost, and what is not known to be committed is set
// aside. First each replica that answers is given the others' lists of erasures. It needs a replica's identity.
func (c *Client) ForceRecovery(ctx context.Context, names ...string) error {
	silent := func(m Member) bool { return !m.Up && slices.Contains(names, m.Name) }
	status, err := c.AwaitMarks(ctx)
	if err == nil && slices.ContainsFunc(status.Members, silent) {
		status, err = c.statusWithin(ctx, answerTimeout)
	}
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(status.Members, silent); i >= 0 { // It would serve without the others' erasures.
		return fmt.Errorf("%s does not answer", status.Members[i].Name)
	}
	up := slices.DeleteFunc(status.Members, func(m Member) bool { return !m.Up })
	for _, from := range up {
		if err := c.spreadErasures(ctx, from.Name, up); err != nil {
			return fmt.Errorf("pass on the list of erasures of %s: %w", from.Name, err)
		}
	}
	for _, name := range names {
		if _, err := c.callOne(ctx, name, rpc.KindForce, nil); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}
