package replica

import (
	"context"
	"errors"
	"log/slog"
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
	e.rollback.tell(slices.Concat(own, others))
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

// A rollbackGuard keeps a leader from serving a client that has seen more of the ledger than the log has. Clients show that with their
// high-water marks. A mark that is told, or found lacking, is forgotten only once the log has it or a later history has begun.
// It is safe for any goroutine, and gate.go says when each part is asked.
type rollbackGuard struct {
	settling settling
	// told is the latest mark that a coordinator gave before it could be served, until the log is known to have it.
	told  atomic.Pointer[entry.Mark]
	lacks lacks

	// The rest is the engine's, and is set once the store is open.
	ctx       context.Context
	fail      context.CancelCauseFunc
	log       *slog.Logger
	honours   func(entry.Mark) (bool, error)
	history   func() entry.History
	linearize func() error
	opened    func()
	repairing func(read func() error) error
	// replaced tells the node of a history that has commits which the log lacks.
	replaced func(entry.History)
}

func (e *engine) connectRollbackGuard() {
	g := &e.rollback
	g.ctx = e.ctx
	g.fail = e.fail
	g.log = e.cfg.Log
	g.honours = e.store.AccountsFor
	g.history = func() entry.History { return e.store.Applied().History }
	g.linearize = e.linearize
	g.opened = e.awaitOpening
	g.repairing = e.repairing
	g.replaced = func(by entry.History) { e.post(func() { e.node.Replaced(by) }) }
}

func (g *rollbackGuard) tell(marks []entry.Mark) {
	for _, mark := range marks {
		for told := g.told.Load(); (told == nil || told.Compare(mark) < 0) && !g.told.CompareAndSwap(told, &mark); {
			told = g.told.Load()
		}
	}
}

// awaitSettling keeps a new leader from serving whoever asks first, while another client knows of commits that it lacks.
// It is given the marks of a request.
func (g *rollbackGuard) awaitSettling(c *call, marks []entry.Mark) error {
	for !g.settling.over() {
		g.tell(marks)
		if sleep.For(c.ctx, consensus.TickEvery) != nil || g.ctx.Err() != nil {
			return elsewhere(consensus.ErrNotLeader)
		}
	}
	return nil
}

// honourTold is honour for the latest mark that was told, which it then forgets.
func (g *rollbackGuard) honourTold() error {
	told := g.told.Load()
	if told == nil {
		return nil
	}
	err := g.honour(*told)
	if err == nil {
		g.told.CompareAndSwap(told, nil)
	}
	return err
}

// hasApplied reports whether the store is seen to have all the marks.
func (g *rollbackGuard) hasApplied(marks []entry.Mark) bool {
	for _, mark := range marks {
		if honoured, err := g.honours(mark); err != nil || !honoured {
			return false
		}
	}
	return true
}

// honour returns nil if this ledger may serve a client that has been told of the marks.
func (g *rollbackGuard) honour(marks ...entry.Mark) error {
	for _, seen := range marks {
		err := g.has(seen)
		if errors.Is(err, rpc.ErrRolledBack) {
			g.noteLacking(seen)
			g.replaced(seen.History())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// has returns rpc.ErrRolledBack if the ledger lacks a mark, and draws no conclusion from that.
func (g *rollbackGuard) has(seen entry.Mark) error {
	var honoured bool
	look := func() (err error) {
		honoured, err = g.honours(seen)
		return err
	}
	if err := g.repairing(look); err != nil || honoured {
		return err
	}
	// This replica may only be behind. A new leader mostly has the entry, and is about to apply it.
	g.opened()
	if err := g.repairing(look); err != nil || honoured {
		return err
	}
	if err := g.linearize(); err != nil {
		return err
	}
	if err := g.repairing(look); err != nil || honoured {
		return err
	}
	return rpc.ErrRolledBack
}
