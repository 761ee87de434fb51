package replica

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// hearMarks commits what a coordinator knows to be committed, for a replica that has no leader to tell it.
func (e *engine) hearMarks(c *call, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	own, others := entry.ReadMarks(&r), entry.ReadMarks(&r)
	if r.Close() != nil || len(own) > rpc.MaxMarks || len(others) > rpc.MaxMarks {
		return nil, entry.ErrInvalid
	}
	e.tell(slices.Concat(own, others))
	e.confirmMarks(own, others, func() { e.node.NoteHeard(c.from, own) })
	return nil, nil
}

// confirmMarks gives the node one witness's own marks, in order, and those that it has from others. It calls then in the same turn.
func (e *engine) confirmMarks(own, others []entry.Mark, then func()) {
	// Two of one client's marks in one term are from one leader, even if a rollback has used that term again.
	var beyond []entry.Mark
	for i := 1; i < len(own); i++ {
		if own[i].Term != own[i-1].Term {
			continue
		}
		if honoured, _ := e.store.Honours(own[i-1]); honoured { // After an error it is told again.
			beyond = append(beyond, own[i])
		}
	}
	e.post(func() {
		for _, mark := range slices.Concat(own, others) {
			e.node.HearMark(mark)
		}
		for _, mark := range beyond {
			e.node.HearCommitBeyond(mark.Position)
		}
		then()
	})
}

// settle is how long a replica serves nobody once it has opened its data folder. Coordinators that are in reach connect well within it.
const settle = time.Second

// settling counts that time in ticks, so a process that is stalled, and hears nothing, uses none of it up.
type settling struct{ ticksLeft atomic.Int64 }

func (s *settling) begin(length time.Duration) {
	s.ticksLeft.Store(int64(length / consensus.TickEvery))
}
func (s *settling) tick()      { s.ticksLeft.Add(-1) }
func (s *settling) over() bool { return s.ticksLeft.Load() <= 0 }

func (e *engine) tell(marks []entry.Mark) {
	for _, mark := range marks {
		for told := e.told.Load(); (told == nil || told.Compare(mark) < 0) && !e.told.CompareAndSwap(told, &mark); {
			told = e.told.Load()
		}
	}
}

// awaitSettling keeps a new leader from serving whoever asks first, while another client knows of commits that it lacks.
// It is given the marks of a request.
func (e *engine) awaitSettling(c *call, marks []entry.Mark) error {
	for !e.settling.over() {
		e.tell(marks)
		if sleep.For(c.ctx, consensus.TickEvery) != nil || e.ctx.Err() != nil {
			return elsewhere(consensus.ErrNotLeader)
		}
	}
	return nil
}

// honourTold is honour for the latest mark that was told, which it then forgets.
func (e *engine) honourTold() error {
	told := e.told.Load()
	if told == nil {
		return nil
	}
	err := e.honour(*told)
	if err == nil {
		e.told.CompareAndSwap(told, nil)
	}
	return err
}

// hasApplied reports whether the store is seen to have all the marks.
func (e *engine) hasApplied(marks []entry.Mark) bool {
	for _, mark := range marks {
		if honoured, err := e.store.Honours(mark); err != nil || !honoured {
			return false
		}
	}
	return true
}

// honour returns nil if this ledger may serve a client that has been told of the marks.
func (e *engine) honour(marks ...entry.Mark) error {
	for _, seen := range marks {
		err := e.has(seen)
		if errors.Is(err, rpc.ErrRolledBack) {
			e.noteLacking(seen)
			e.post(func() { e.node.Replaced(seen.History()) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// has returns rpc.ErrRolledBack if the ledger lacks a mark, and draws no conclusion from that.
func (e *engine) has(seen entry.Mark) error {
	var honoured bool
	look := func() (err error) {
		honoured, err = e.store.Honours(seen)
		return err
	}
	if err := e.repairing(look); err != nil || honoured {
		return err
	}
	// This replica may only be behind.
	if err := e.linearize(); err != nil {
		return err
	}
	if err := e.repairing(look); err != nil || honoured {
		return err
	}
	return rpc.ErrRolledBack
}
