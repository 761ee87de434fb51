package replica

import (
	"errors"
	"fmt"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/spare"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/ledger/upkeep"
	"regioncheck/internal/protocol/wire"
)

const (
	maxWait = 5 * time.Minute
)

// earlier returns a verdict that is known to exist. If it is packed, the client is left to look it up.
func (e *engine) earlier(lookups *store.Lookups, id wire.ChallengeID) (entry.Saved, error) {
	saved, found, err := e.lookUp(lookups.FindInLog, id)
	if err == nil && !found {
		err = entry.ErrExpired
	}
	return saved, err
}

func (e *engine) lookUp(find func(wire.ChallengeID) (entry.Saved, bool, error), id wire.ChallengeID) (saved entry.Saved, found bool, err error) {
	err = e.repairing(func() (err error) {
		saved, found, err = find(id)
		return err
	})
	return saved, found, err
}

func (e *engine) find(c *call, request []byte) ([]byte, error) {
	const size = len(wire.ChallengeID{})
	owed := len(request) == size+1 && request[size] == rpc.Owed
	if len(request) != size && !owed {
		return nil, entry.ErrInvalid
	}
	came := time.Now()
	if err := e.linearize(); err != nil {
		return nil, err
	}
	saved, found, err := e.lookUp(e.store.FindInLog, wire.ChallengeID(request))
	if err == nil && !found && e.store.MayBePacked(wire.ChallengeID(request)) {
		if err = c.holdPage(lookupLane); err == nil {
			saved, found, err = e.lookUp(e.readsFor(c, "").Find, wire.ChallengeID(request))
		}
	} else if err == nil && found && !owed {
		// A place that was held during this wait would be idle, and on a full link the wait is long.
		if err, c.attested = e.awaitAttested(e.store.Mark(), nil), true; err == nil {
			err = c.holdPageSince(foundLane, came)
		}
	}
	var page entry.Page
	if found {
		if page.Saved = []entry.Saved{saved}; !owed {
			c.throttled = lane{lookupLane.kind, saved.Tenant}
		}
	}
	return rpc.EncodePage(page), err
}

func (e *engine) head(_ *call, tenant []byte) ([]byte, error) {
	err := e.linearize()
	if err == nil && e.clock.NowMs()-e.store.Applied().TimeMs > upkeep.HeadAgeMs {
		if _, err = e.propose(entry.KindSave, nil); errors.Is(err, errNoRoom) {
			err = nil // the head is as true with an older time
		}
	}
	if err != nil {
		return nil, err
	}
	h, err := e.store.Head(string(tenant))
	if err == nil {
		h.GivenUp, err = e.store.GivenUp()
	}
	return rpc.EncodeHead(h), e.failed(err)
}

// readsFor returns reads that take a tenant's turns at the spare cores, and end when their caller leaves.
func (e *engine) readsFor(c *call, tenant string) store.Reads {
	ctx := c.ctx
	if c.held != nil {
		ctx = spare.Reporting(ctx, c.held.noteStep)
	}
	return e.store.ReadsUntil(spare.For(ctx, tenant))
}

func decodeQuery(request []byte) (entry.Query, error) {
	q, err := rpc.DecodeQuery(request)
	if err != nil || q.Tenant == "" || len(q.Tenant) > entry.MaxName {
		return q, fmt.Errorf("%w: a query needs a tenant of 1 to %d bytes", entry.ErrInvalid, entry.MaxName)
	}
	return q, nil
}

func (e *engine) latest(c *call, request []byte) ([]byte, error) {
	q, err := decodeQuery(request)
	if err == nil {
		err = e.linearize()
	}
	if err == nil {
		err = c.holdPage(lane{tenant: q.Tenant})
	}
	if err != nil {
		return nil, err
	}
	err = e.repairing(func() (err error) {
		q.Bytes, c.throttled = e.throttle.Page(), lane{tenant: q.Tenant}
		c.page, err = e.readsFor(c, q.Tenant).Latest(q)
		return err
	})
	return rpc.EncodePage(c.page), err
}

func (e *engine) read(c *call, request []byte) ([]byte, error) {
	q, err := decodeQuery(request)
	if err != nil {
		return nil, err
	}
	err = e.poll(c, lane{tenant: q.Tenant}, q.Wait, func() <-chan struct{} { return e.store.NextVerdict(q.Tenant) }, func() (bool, error) {
		err := e.repairing(func() (err error) {
			q.Bytes, c.throttled = e.throttle.Page(), lane{tenant: q.Tenant}
			c.page, err = e.readsFor(c, q.Tenant).Read(q)
			return err
		})
		q.After = c.page.Next
		return len(c.page.Saved) > 0 || c.page.More, err
	})
	return rpc.EncodePage(c.page), err
}

// poll makes a linearizable read, and reads again at each piece of news until
// it finds something or has waited long enough.
func (e *engine) poll(c *call, in lane, wait time.Duration, next func() <-chan struct{}, look func() (bool, error)) error {
	if err := e.linearize(); err != nil {
		return err
	}
	for timeout := time.After(min(wait, maxWait)); ; {
		news := next()
		if err := c.holdPage(in); err != nil {
			return err
		}
		if found, err := look(); found || err != nil || wait <= 0 {
			return err
		}
		c.dropPage()
		select {
		case <-news:
		case <-timeout:
			return nil
		case <-c.ctx.Done():
			return errStopped
		case <-e.ctx.Done():
			return errStopped
		}
	}
}
