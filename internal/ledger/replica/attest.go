package replica

import (
	"fmt"
	"slices"
	"sync"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/notefile"
	"regioncheck/internal/ledger/rpc"
)

// A reply that shows verdicts leaves only once a force would keep them, which consensus/attest.go explains. Its mark is at or past
// all that it shows. A change to the catalog need not wait, since a force applies even one that it cannot confirm.

var attestedCommits = version.Since(version.V5, "commits that a majority has noted")

// showVerdicts are the requests whose replies have verdicts, or a tree that covers them.
var showVerdicts = []rpc.Kind{rpc.KindSave, rpc.KindFind, rpc.KindHead, rpc.KindRead, rpc.KindLatest, rpc.KindProve}

// CommitFile is where a replica notes the last commit that its leader has told it of, in its credentials folder.
// The note is a version (1), and that entry's term and index.
const (
	CommitFile    = "ledger-commit"
	commitVersion = 1
)

// commitNote is that file. It has a writer of its own, so that no reply waits for the sync of later entries.
type commitNote struct {
	file    *notefile.File
	atStart entry.Position
	due     queue[entry.Position]
}

func (c *commitNote) read(r *codec.Reader) {
	c.atStart = entry.Position{Term: r.Uvarint(), Index: r.Uvarint()}
}

func (e *engine) noteLoop() error {
	for due := e.commits.due.takeAll(e.ctx); due != nil; due = e.commits.due.takeAll(e.ctx) {
		last := due[len(due)-1]
		if err := e.commits.file.Write(codec.AppendUvarints(nil, last.Term, last.Index)); err != nil {
			return fmt.Errorf("%w: %w", errCredentials, err)
		}
		e.post(func() { e.node.Noted(last) })
	}
	return nil
}

// heldReplies are those that wait for an entry to be attested. It is safe for any goroutine.
type heldReplies struct {
	mu       sync.Mutex
	attested uint64
	leading  bool
	waiting  []heldReply
}

type heldReply struct {
	index uint64
	send  func(error)
}

func (e *engine) attests() bool { return attestedCommits.On(e.store.Applied().Version) }

// onceAttested calls send, which must not wait, when a reply with the given mark may leave. A failure leaves at once.
// If this replica stops leading first, the caller is sent to the next leader.
func (e *engine) onceAttested(mark entry.Mark, failure error, send func(error)) {
	if failure != nil || !e.attests() {
		send(failure)
		return
	}
	e.unattested.hold(heldReply{mark.Index, send})
}

// awaitAttested is onceAttested for a request that has a goroutine.
func (e *engine) awaitAttested(mark entry.Mark, failure error) error {
	done := make(chan error, 1)
	e.onceAttested(mark, failure, func(err error) { done <- err })
	refusal, err := await(e, done)
	if err != nil {
		return err
	}
	return refusal
}

func (h *heldReplies) hold(reply heldReply) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.settle(reply) {
		h.waiting = append(h.waiting, reply)
	}
}

// release follows each turn of the node.
func (h *heldReplies) release(attested uint64, leading bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if attested != h.attested || leading != h.leading {
		h.attested, h.leading = attested, leading
		h.waiting = slices.DeleteFunc(h.waiting, h.settle)
	}
}

// settle sends or refuses a reply, unless it must wait, and reports whether it has. It needs the lock.
func (h *heldReplies) settle(reply heldReply) bool {
	switch {
	case reply.index <= h.attested:
		reply.send(nil)
	case !h.leading:
		reply.send(elsewhere(consensus.ErrNotLeader))
	default:
		return false
	}
	return true
}
