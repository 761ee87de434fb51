package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// ownMarks covers 16 terms or more.
const ownMarks = 32

// memory is what a client remembers of the ledger's history. Replicas whose whole machines are
// rolled back together agree with each other, so only a client can tell.
type memory struct {
	mu        sync.Mutex
	seen      entry.Mark   // the latest that any reply has carried
	own       []entry.Mark // the first and the last that were so in each of the latest terms, for a survivor that is behind
	unchecked []entry.Mark // other clients' marks, until the ledger has shown that it has them
	refusal   error        // set while the ledger lacks one of these
}

// recall returns the marks that the ledger must have, with the client's own first.
func (m *memory) recall() (marks []entry.Mark, refusal error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return append([]entry.Mark{m.seen}, m.unchecked...), m.refusal
}

func (m *memory) refusing() bool {
	_, refusal := m.recall()
	return refusal != nil
}

func (m *memory) latest() entry.Mark {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.seen
}

// passed reports whether the leader that gave a mark has given this client that one or a later.
func (m *memory) passed(mark entry.Mark) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.ContainsFunc(m.own, func(own entry.Mark) bool { return own == mark || own.Term == mark.Term && own.Index > mark.Index })
}

func (m *memory) all() (own, others []entry.Mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.own), slices.Clone(m.unchecked)
}

// note takes the mark of a ledger that had all the given ones, and so stands for them.
func (m *memory) note(mark entry.Mark, had []entry.Mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.noteLocked(mark, had)
}

// noteIfOfOneLog is note for a reply, which may be a late one from a log that a force or a rollback has cut short.
// It takes a mark, and reports that, only if the latest one is of the same leader or was shown to it. So the latest stands for all.
func (m *memory) noteIfOfOneLog(mark entry.Mark, had []entry.Mark) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if mark.Term != m.seen.Term && !slices.Contains(had, m.seen) {
		return false
	}
	m.noteLocked(mark, had)
	return true
}

func (m *memory) noteLocked(mark entry.Mark, had []entry.Mark) {
	if m.refusal = nil; m.seen.Compare(mark) < 0 {
		if last := len(m.own) - 1; last > 0 && m.own[last-1].Term == mark.Term {
			m.own = m.own[:last]
		} else if len(m.own) == ownMarks {
			m.own = slices.Delete(m.own, 0, 1)
		}
		m.seen, m.own = mark, append(m.own, mark)
	}
	m.unchecked = slices.DeleteFunc(m.unchecked, func(other entry.Mark) bool { return slices.Contains(had, other) })
}

// disown keeps the latest of the client's own marks as if it were another's. The ledger must still have it, but it
// no longer bounds what the client has returned.
func (m *memory) disown() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.seen.Index > 0 {
		m.unchecked = append(m.unchecked, m.seen)
	}
	m.seen, m.own = entry.Mark{}, nil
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
	return slices.MaxFunc(marks, entry.Mark.Compare).Append(nil)
}

// OwnMark names a commit that all of this client's replies rest on. Mark may not: it can be another's, and past a lost entry of this one's.
func (c *Client) OwnMark() []byte {
	if own := c.memory.latest(); own.Index != 0 {
		return own.Append(nil)
	}
	return nil
}

// Require makes every later call fail on a ledger that lacks another client's Mark, unless an
// operator has restored or forced it since. It ignores what is not a mark.
func (c *Client) Require(encoded []byte) {
	if mark, ok := decodeMark(encoded); ok {
		c.memory.require(mark)
	}
}

// AsWorker says that the client has a coordinator's name, and is only its worker. Its marks do not bound what that one has
// returned, so it does not speak for it to a replica with no leader. Call it before any request.
func (c *Client) AsWorker() { c.worker.Store(true) }

// RequireAndKeep takes a worker's OwnMark. It returns nil once this client has a mark of its own on disk, from a log that has the worker's.
func (c *Client) RequireAndKeep(ctx context.Context, encoded []byte) error {
	mark, ok := decodeMark(encoded)
	if !ok {
		return nil
	}
	if !c.memory.passed(mark) {
		c.memory.require(mark)
		limited, cancel := context.WithTimeout(ctx, hungAfter)
		defer cancel()
		if err := c.checkIn(limited); err != nil {
			return err
		}
	}
	return c.keep(ctx, mark)
}

func decodeMark(encoded []byte) (entry.Mark, bool) {
	r := codec.NewReader(encoded)
	mark := entry.ReadMark(&r)
	return mark, r.Close() == nil
}

func (m *memory) require(mark entry.Mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if mark == m.seen || slices.Contains(m.unchecked, mark) {
		return
	}
	if m.unchecked = append(m.unchecked, mark); len(m.unchecked) == rpc.MaxMarks {
		slices.SortFunc(m.unchecked, entry.Mark.Compare)
		m.unchecked = slices.Delete(m.unchecked, 0, 1)
	}
}

// callMarked makes a request that only a ledger with all that this client has seen will carry out.
func (c *Client) callMarked(ctx context.Context, link *rpc.Link, abort <-chan struct{}, kind rpc.Kind, payload []byte) ([]byte, error) {
	if kind == rpc.KindApplied {
		return link.Call(ctx, abort, kind, payload) // a backup has no marks of its own
	}
	direct := kind &^ rpc.Relayed
	if direct == rpc.KindSave {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), replyPatience)
		defer cancel()
	}
	marks, _ := c.memory.recall()
	reply, err := link.Exchange(ctx, abort, rpc.Frame{Kind: kind, Marks: marks, Payload: payload})
	if errors.Is(err, rpc.ErrRolledBack) {
		c.memory.refuse()
		return nil, rpc.ErrElsewhere
	}
	// A ledger that is asked for its time may be a rollback, whose mark would make the client refuse the newer disks.
	if len(reply.Marks) == 0 || direct == rpc.KindTime {
		return reply.Payload, err
	}
	c.answered.Store(true)
	if !c.memory.noteIfOfOneLog(reply.Marks[0], marks) {
		return nil, rpc.ErrElsewhere
	}
	if err == nil && slices.Contains(keptKinds, direct) {
		err = c.keep(ctx, reply.Marks[0])
	}
	return reply.Payload, err
}

// keptKinds are the requests whose replies wait here until their mark is on disk. Verdicts wait where they are decoded.
var keptKinds = []rpc.Kind{rpc.KindTxn, rpc.KindHead, rpc.KindProve, rpc.KindAddMember, rpc.KindRemoveMember, rpc.KindRaiseVersion}

var errLacksCommitted = fmt.Errorf("%w, and lacks entries that were committed: bring back the newer disks, or take a backup and restore it", rpc.ErrRolledBack)

// refuse says what to do about a ledger that lacks a mark.
func (m *memory) refuse() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.refusal == nil {
		m.refusal = errLacksCommitted
		slog.Error("refusing the ledger", "error", m.refusal)
	}
}
