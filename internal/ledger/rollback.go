package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// memory is what a client remembers of the ledger's history. Replicas that are rolled back
// together agree with each other, so only a client can tell.
type memory struct {
	asking sync.Mutex // held while the replicas are asked whether a loss was accepted

	mu      sync.Mutex
	seen    entry.Mark // the latest that any reply has carried
	refusal error      // set while the ledger lacks it
}

func (m *memory) recall() (seen entry.Mark, refusal error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.seen, m.refusal
}

func (m *memory) note(mark entry.Mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.refusal = nil; m.seen.Before(mark) {
		m.seen = mark
	}
}

// callMarked makes a request that only a ledger with all that this client has seen will carry out.
func (c *Client) callMarked(ctx context.Context, link *rpc.Link, abort <-chan struct{}, kind rpc.Kind, payload []byte) ([]byte, error) {
	if kind == rpc.KindApplied {
		return link.Call(ctx, abort, kind, payload) // a backup is of whatever is there, and of replicas not yet upgraded
	}
	seen, _ := c.memory.recall()
	reply, err := link.Exchange(ctx, abort, rpc.Frame{Kind: kind, Mark: &seen, Payload: payload})
	if errors.Is(err, rpc.ErrRolledBack) {
		c.faceLoss(ctx, seen)
		return nil, rpc.ErrElsewhere
	}
	if reply.Mark != nil && reply.Mark.Index > 0 {
		c.memory.note(*reply.Mark)
	}
	return reply.Payload, err
}

// faceLoss forgets a mark that the ledger lacks if an operator has accepted a loss since, and otherwise says what to do.
func (c *Client) faceLoss(ctx context.Context, lost entry.Mark) {
	m := &c.memory
	if !m.asking.TryLock() {
		return
	}
	defer m.asking.Unlock()
	status, _ := c.Status(ctx) // without it, the refusal stands
	accepted := slices.ContainsFunc(status.Members, func(r Member) bool { return r.ForcedMs > lost.TimeMs })
	at := time.UnixMilli(lost.TimeMs).UTC().Format(time.RFC3339)

	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.seen != lost:
	case accepted:
		m.seen, m.refusal = entry.Mark{}, nil
		slog.Warn("a forced recovery has lost commits; their challenges and sequence numbers can be used again", "last_seen", at)
	case m.refusal == nil:
		m.refusal = fmt.Errorf("%w, and lacks entry %d of %s: bring back the newer disks, or take a backup and restore it", rpc.ErrRolledBack, lost.Index, at)
		slog.Error("refusing the ledger; do not restart this coordinator, which would forget why", "error", m.refusal)
	}
}
