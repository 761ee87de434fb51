package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/rpc"
)

// reads are those that wait for the right to look at the store. Those that
// arrive while a round is out share the next. They are used only in the node's turn.
type reads struct {
	pending []chan error
	asked   []chan error // in round
	round   uint64
	due     []dueReads
	applied uint64
	// opening are those that wait for a new leader's first entries. No majority has confirmed them.
	opening []dueReads
}

// dueReads may go once an index is applied.
type dueReads struct {
	index   uint64
	readers []chan error
}

// linearize returns once the store holds all that was saved before the call.
func (e *engine) linearize() error {
	done := make(chan error, 1)
	e.post(func() { e.reads.pending = append(e.reads.pending, done) })
	refusal, err := await(e, done)
	switch {
	case err != nil:
		return err
	case e.store.Applied().Restoring:
		return elsewhere(consensus.ErrNotLeader) // until its first command has set the fence
	}
	return elsewhere(refusal)
}

// awaitOpening waits, if this leader has applied no command of its own, until its first entries are applied or its lead ends.
// That takes one round trip, where linearize would take two. It proves nothing. Later saves are not waited for, since full disks may refuse them.
func (e *engine) awaitOpening() {
	done := make(chan error, 1)
	e.post(func() {
		if last := e.node.Opening(); e.status.Leader && e.store.Mark().Term != e.status.Term && last > e.reads.applied {
			e.reads.opening = append(e.reads.opening, dueReads{last, []chan error{done}})
		} else {
			done <- nil
		}
	})
	_, _ = await(e, done) // The caller finds out for itself what has become of the lead.
}

// appliedIndex answers KindApplied. A ledger that may not serve vouches for no index, unless the request has a byte, which asks only for the log's.
func (e *engine) appliedIndex(c *call, request []byte) ([]byte, error) {
	if len(request) == 0 {
		if err := e.awaitAll(c, isWhole, nil); err != nil {
			return nil, err
		}
	}
	err := e.linearize()
	return rpc.EncodeNumber(e.store.Applied().Index), err
}

func (r *reads) roundDue() bool { return len(r.pending) > 0 && len(r.asked) == 0 }

func (e *engine) confirmPending() {
	r := &e.reads
	if !r.roundDue() {
		return
	}
	r.round++
	r.asked, r.pending = r.pending, nil
	if e.node.Read(binary.BigEndian.AppendUint64(nil, r.round)) != nil {
		r.abandon()
	}
}

func (r *reads) confirmed(states []raft.ReadState) {
	for _, state := range states {
		if binary.BigEndian.Uint64(state.RequestCtx) == r.round {
			r.due, r.asked = append(r.due, dueReads{state.Index, r.asked}), nil
		}
	}
	r.due = slices.DeleteFunc(r.due, r.releaseIfApplied)
	r.opening = slices.DeleteFunc(r.opening, r.releaseIfApplied)
}

func (r *reads) releaseIfApplied(d dueReads) bool {
	if d.index <= r.applied {
		release(d.readers, nil)
	}
	return d.index <= r.applied
}

// abandon refuses the reads that no majority has confirmed.
func (r *reads) abandon() {
	release(r.asked, consensus.ErrNotLeader)
	for _, d := range r.opening {
		release(d.readers, consensus.ErrNotLeader)
	}
	r.asked, r.opening = nil, nil
}

func release(readers []chan error, err error) {
	for _, done := range readers {
		done <- err
	}
}
