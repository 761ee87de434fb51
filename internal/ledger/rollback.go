package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// memory is what a client remembers of the ledger's history. Replicas that are rolled back
// together agree with each other, so only a client can tell.
type memory struct {
	asking sync.Mutex // held while the replicas are asked whether a loss was accepted

	mu      sync.Mutex
	seen    entry.Mark   // the latest that any reply has carried
	owed    []entry.Mark // other clients' marks, until the ledger has shown that it has them
	refusal error        // set while the ledger lacks one of these
}

// recall returns the marks that the ledger must have, with the client's own first.
func (m *memory) recall() (marks []entry.Mark, refusal error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return append([]entry.Mark{m.seen}, m.owed...), m.refusal
}

// note takes the mark of a ledger that had all the given ones, and so stands for them.
func (m *memory) note(mark entry.Mark, had []entry.Mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.refusal = nil; m.seen.Before(mark) {
		m.seen = mark
	}
	m.owed = slices.DeleteFunc(m.owed, func(owed entry.Mark) bool { return slices.Contains(had, owed) })
}

// Mark names the latest commit that this client knows of, for another's Require. It is nil if there is none.
func (c *Client) Mark() []byte {
	marks, _ := c.memory.recall()
	if marks[0].Index == 0 {
		marks = marks[1:]
	}
	if len(marks) == 0 {
		return nil
	}
	return slices.MaxFunc(marks, func(a, b entry.Mark) int {
		if a.Before(b) {
			return -1
		}
		return 1
	}).Append(nil)
}

// Require makes every later call fail on a ledger that lacks another client's Mark, unless an
// operator has restored or forced it since. It ignores what is not a mark.
func (c *Client) Require(encoded []byte) {
	r, m := codec.NewReader(encoded), &c.memory
	mark := entry.ReadMark(&r)
	m.mu.Lock()
	defer m.mu.Unlock()
	if r.Close() == nil && mark != m.seen && !slices.Contains(m.owed, mark) && len(m.owed) < rpc.MaxMarks-1 {
		m.owed = append(m.owed, mark)
	}
}

// callMarked makes a request that only a ledger with all that this client has seen will carry out.
func (c *Client) callMarked(ctx context.Context, link *rpc.Link, abort <-chan struct{}, kind rpc.Kind, payload []byte) ([]byte, error) {
	if kind == rpc.KindApplied {
		return link.Call(ctx, abort, kind, payload) // a backup is of whatever is there
	}
	marks, _ := c.memory.recall()
	reply, err := link.Exchange(ctx, abort, rpc.Frame{Kind: kind, Marks: marks, Payload: payload})
	if errors.Is(err, rpc.ErrRolledBack) {
		c.faceLoss(ctx, marks[0])
		return nil, rpc.ErrElsewhere
	}
	if len(reply.Marks) > 0 {
		c.memory.note(reply.Marks[0], marks)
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
		m.seen, m.owed, m.refusal = entry.Mark{}, nil, nil
		slog.Warn("a forced recovery has lost commits; their challenges and sequence numbers can be used again", "last_seen", at)
	case m.refusal == nil:
		m.refusal = fmt.Errorf("%w, and lacks entry %d of %s: bring back the newer disks, or take a backup and restore it", rpc.ErrRolledBack, lost.Index, at)
		slog.Error("refusing the ledger; do not restart this coordinator, which would forget why", "error", m.refusal)
	}
}
