package ledger

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

var (
	errLedElsewhere = errors.New("a replica that is taken for absent has a leader")
	errOutnumbered  = errors.New("most verifiers are out of reach, and may be with a copy of this coordinator")
)

// Verifiers keep a coordinator that has promised, and a copy of it beside the absent replica, from both going on. Each leaves
// its mark with verifiers before it serves: this one with most, and the copy with half. So one of them reads the other's mark first.
type Verifiers interface {
	// HearsMost reports whether most answer. TellsMost first gives them the client's latest mark.
	HearsMost(context.Context) bool
	TellsMost(context.Context) bool
}

// GuardPromises has the client promise beside an absent replica only while it hears most verifiers, and serve again only once it has told most.
func (c *Client) GuardPromises(verifiers Verifiers) { c.verifiers.Store(&verifiers) }

// tellVerifiers ends the wait that follows such a promise, if the barrier has been passed and most verifiers take its mark.
func (c *Client) tellVerifiers(ctx context.Context, b *barrier) {
	b.mu.Lock()
	raised, due := b.raised, b.untold && b.passed == b.raised
	b.mu.Unlock()
	if !due || !(*c.verifiers.Load()).TellsMost(ctx) {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.raised == raised {
		b.untold = false
		nudge(b.wake) // The next check-in wakes the requests.
	}
}

// mayPromise returns why the ledger should not go on without the named replicas, if there is a reason.
func (c *Client) mayPromise(ctx context.Context, without []string) error {
	// A proof would be safe then, but is not needed, and would give up whatever that leader has committed since.
	if c.ledAmong(without) {
		return errLedElsewhere
	}
	if verifiers := c.verifiers.Load(); verifiers != nil && len(without) > 0 && !(*verifiers).HearsMost(ctx) {
		return errOutnumbered
	}
	return nil
}

// offerPromises asks each replica that has no leader whether it needs this coordinator's word, until ctx ends.
func (c *Client) offerPromises(ctx context.Context, k *keptMarks) {
	var busy sync.Map
	for pause := tellEvery; sleep.For(ctx, pause) == nil; {
		pause = tellEvery
		for _, link := range c.leaderless() {
			pause = 2 * retryPause
			if _, still := busy.LoadOrStore(link, true); !still {
				go func() {
					defer busy.Delete(link)
					_ = c.answerPleas(ctx, k, link) // The replica's status says whose word it lacks.
				}()
			}
		}
	}
}

func (c *Client) leaderless() (links []*rpc.Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.servers {
		if b := s.announcement; b != nil && b.View.Version > 0 && !b.Leader && !b.HearsLeader && !b.Excluded && c.run() != 0 {
			links = append(links, s.link)
		}
	}
	return links
}

// ledAmong reports whether any of the absent replicas leads, or follows a leader that is not among the rest.
func (c *Client) ledAmong(absent []string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	var follows, restLead bool
	for _, s := range c.servers {
		switch b := s.announcement; {
		case b == nil || time.Since(s.heardAt) >= absenceLimit:
		case !slices.Contains(absent, s.name):
			restLead = restLead || b.Leader
		case b.Leader:
			return true
		case b.HearsLeader:
			follows = true
		}
	}
	return follows && !restLead
}

func (c *Client) answerPleas(ctx context.Context, k *keptMarks, link *rpc.Link) error {
	for promise := (entry.Promise{Run: c.run(), Ticket: k.barrier.pledged().ticket}); ; {
		reply, err := link.Call(ctx, nil, rpc.KindPromise, promise.Append(nil))
		if err != nil {
			return err
		}
		plea, err := entry.DecodePlea(reply)
		if err != nil || plea.Nonce == 0 {
			return err
		}
		if err := c.mayPromise(ctx, plea.Without); err != nil {
			k.refusals.Do(func() { k.log.Warn("giving the ledger no proof to go on", "without", plea.Without, "error", err) })
			return err
		}
		promise = c.promise(&k.barrier, plea)
		// This run keeps its word without a disk. A later one is then no worse off than if the disk had failed a moment afterwards.
		err = k.await(ctx, func(k *keptMarks) bool { return k.pledge.covers(promise) })
		if err != nil && !errors.Is(err, entry.ErrMarkNotKept) {
			return err
		}
	}
}

// promise raises the barrier. The mark that it gives covers those that other nodes have told this one.
func (c *Client) promise(b *barrier, plea entry.Plea) entry.Promise {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.raised++
	// A proof ends with a ticket, and rests only on runs that have checked in.
	if plea.Ticket != 0 && len(plea.Without) > 0 && b.wanted.Load() && c.verifiers.Load() != nil {
		b.untold = true
	}
	b.ticket = max(b.ticket, plea.Ticket)
	b.fence = b.fence.With(plea.Fence)
	marks, _ := c.memory.recall()
	latest := b.list.At
	for _, mark := range marks { // Terms come first, since an earlier proof may have given up a longer log.
		if latest.Behind(mark.Position) {
			latest = mark.Position
		}
	}
	return entry.Promise{Nonce: plea.Nonce, Ticket: b.ticket, Run: c.run(), Mark: latest, Listed: b.list.Runs(), Fence: b.fence}
}

// A pledge is what a coordinator's promises leave for its later runs.
type pledge struct {
	ticket uint64
	fence  entry.Fence
}

func (p pledge) covers(promise entry.Promise) bool {
	fenced := p.fence.History.Replaces(promise.Fence.History) || p.fence.Runs.Covers(promise.Fence.Runs)
	return fenced && p.ticket >= promise.Ticket
}
