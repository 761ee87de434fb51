package ledger

import (
	"context"
	"errors"
	"sync"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// Nothing that a worker has read leaves its coordinator until that one has a mark which covers it. So a proof may rightly give up
// an entry that only a worker has read. A worker's own marks are therefore tentative: a ledger that lacks one refuses that
// request, and does not take itself for rolled back.

// ErrGivenUp means that a worker has read an entry which the ledger no longer has.
var ErrGivenUp = errors.New("the worker has read an entry that the ledger lacks")

// AsWorker makes the client's own marks tentative. Call it before any request. The client calls lost once the ledger has
// refused it, and all that was read through it must then be dropped.
func (c *Client) AsWorker(lost func()) { c.lost.Store(new(sync.OnceFunc(lost))) }

type tentativeKey struct{}

// framed returns a request's marks as they are sent, given those that memory.recall returns.
func (c *Client) framed(ctx context.Context, marks []entry.Mark) []entry.Mark {
	if c.lost.Load() != nil {
		return rpc.JoinMarks(append([]entry.Mark{{}}, marks[1:]...), marks[0])
	}
	workers, _ := ctx.Value(tentativeKey{}).(entry.Mark)
	return rpc.JoinMarks(marks, workers)
}

// refused returns what becomes of a request whose marks, as they were sent, the ledger lacks.
func (c *Client) refused(sent []entry.Mark) error {
	if _, tentative := rpc.SplitMarks(sent); tentative.Index == 0 {
		c.memory.refuse()
		return rpc.ErrElsewhere
	}
	if lost := c.lost.Load(); lost != nil {
		(*lost)()
		return rpc.ErrElsewhere
	}
	return ErrGivenUp
}

// vouch returns nil once this client has a mark of its own on disk, from a log that has a worker's mark.
func (c *Client) vouch(ctx context.Context, b *barrier, mark entry.Mark) error {
	if err := c.catchUpWith(ctx, b, mark); err != nil {
		return err
	}
	return c.keep(ctx, mark)
}

func (c *Client) catchUpWith(ctx context.Context, b *barrier, mark entry.Mark) error {
	ctx, cancel := context.WithTimeout(ctx, hungAfter)
	defer cancel()
	for !c.memory.passed(mark) {
		err := c.checkInOnce(context.WithValue(ctx, tentativeKey{}, mark), c.kept.Load())
		if err == nil {
			break
		} else if !errors.Is(err, rpc.ErrElsewhere) {
			return err
		}
	}
	return c.awaitCheckIns(ctx, b, nil, func() bool { return !b.untold && c.mayServe(b.list) })
}
