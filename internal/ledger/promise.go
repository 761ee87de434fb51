package ledger

import (
	"context"
	"errors"
	"sync"

	"regioncheck/internal/base/machine"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

var errNoWord = errors.New("this coordinator does not know what it may have returned")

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
		if b := s.announcement; b != nil && b.View.Version > 0 && !b.Leader && !b.HearsLeader && !b.Excluded && c.guard() != nil {
			links = append(links, s.link)
		}
	}
	return links
}

func (c *Client) answerPleas(ctx context.Context, k *keptMarks, link *rpc.Link) error {
	for promise := (entry.Promise{}); ; {
		reply, err := link.Call(ctx, nil, rpc.KindPromise, promise.Append(nil))
		if err != nil {
			return err
		}
		plea, err := entry.DecodePlea(reply)
		if err != nil || plea.Nonce == 0 {
			return err
		}
		if promise, err = c.promise(&k.barrier, plea); err != nil {
			return err
		}
		if err := k.await(ctx, func(k *keptMarks) bool { return k.ticket >= promise.Ticket }); err != nil {
			return err
		}
	}
}

// promise raises the barrier. The mark that it gives covers those that other nodes have told this one, in case its own disk is old.
func (c *Client) promise(b *barrier, plea entry.Plea) (entry.Promise, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.passed == 0 && (!b.list.Exists() || c.memory.latest().Index == 0) {
		return entry.Promise{}, errNoWord
	}
	b.raised++
	b.ticket = max(b.ticket, plea.Ticket)
	marks, _ := c.memory.recall()
	latest := b.list.At
	for _, mark := range marks { // Terms come first, since an earlier proof may have given up a longer log.
		if latest.Behind(mark.Position) {
			latest = mark.Position
		}
	}
	return entry.Promise{
		Nonce: plea.Nonce, Ticket: b.ticket, Mark: latest,
		Listed: b.list.Names(), FromDisk: b.passed == 0, Machine: machine.ID(),
	}, nil
}
