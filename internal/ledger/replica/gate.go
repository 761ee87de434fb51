package replica

import (
	"fmt"
	"slices"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
)

// Raft makes a replica the leader, but cannot tell that the whole ledger has been rolled back, has forked, or has lost an erasure
// in a recovery. So a leader serves a coordinator only while every condition below holds. A save that finds them so starts at once.
// Any other request, and a save that does not, waits for each in turn.

// A condition is one thing that must be true before a request, which came with the given marks, is carried out.
type condition struct {
	name string
	// holds never waits. It may be false while the condition is only not known to hold.
	holds func(e *engine, marks []entry.Mark) bool
	// await is called if holds is false. It returns nil if the request may go on, and otherwise the error for its caller.
	await func(e *engine, c *call, marks []entry.Mark) error
}

var (
	// hasRequestsMarks is the one that every request needs.
	hasRequestsMarks = condition{
		name:  "the log has the request's marks",
		holds: func(e *engine, marks []entry.Mark) bool { return e.rollback.hasApplied(marks) },
		await: func(e *engine, _ *call, marks []entry.Mark) error { return e.rollback.honour(marks...) },
	}
	// hasWhatClientsSaw are the conditions that rest on marks.
	hasWhatClientsSaw = []condition{
		{
			name:  "coordinators have had the time to tell their marks",
			holds: func(e *engine, _ []entry.Mark) bool { return e.rollback.settling.over() },
			await: func(e *engine, c *call, marks []entry.Mark) error { return e.rollback.awaitSettling(c, marks) },
		},
		{
			name:  "a command has been applied, so that the reply can have a mark",
			holds: func(e *engine, _ []entry.Mark) bool { return e.store.Mark().Index != 0 },
			await: func(*engine, *call, []entry.Mark) error { return rpc.ErrElsewhere },
		},
		{
			name:  "the log has the latest mark that was told",
			holds: func(e *engine, _ []entry.Mark) bool { return e.rollback.told.Load() == nil },
			await: func(e *engine, _ *call, _ []entry.Mark) error { return e.rollback.honourTold() },
		},
		{
			name:  "no leader has been shown a mark that the log lacks",
			holds: func(e *engine, _ []entry.Mark) bool { return e.rollback.lacks.mark.Load() == nil },
			await: func(e *engine, _ *call, _ []entry.Mark) error { return e.rollback.honour(e.rollback.lacking()...) },
		},
		hasRequestsMarks,
	}
	// isWhole are those that rest on the other copies of the log.
	isWhole = []condition{
		{
			name:  "no peer has applied other entries",
			holds: func(e *engine, _ []entry.Mark) bool { return e.forks.err() == nil },
			await: func(e *engine, _ *call, _ []entry.Mark) error { return e.refuseIfForked() },
		},
		{
			name:  "the archive's backup has nothing that the log lacks",
			holds: func(e *engine, _ []entry.Mark) bool { return e.upkeep.Comparison.Passed() },
			await: func(e *engine, c *call, _ []entry.Mark) error { return e.upkeep.Comparison.Await(c.ctx) },
		},
	}
	// mayServe are all that a coordinator's request needs. The last may add to the log, and so follows the rest.
	mayServe = slices.Concat(hasWhatClientsSaw, isWhole, []condition{{
		name:  "the log has every erasure and revocation on this replica's list",
		holds: func(e *engine, _ []entry.Mark) bool { return e.upkeep.Tombstones.Replayed() },
		await: func(e *engine, _ *call, _ []entry.Mark) error { return e.upkeep.Tombstones.Replay() },
	}})
)

// conditionsFor returns those of a request. Marks are told to replicas that do not lead, and tools must work while the ledger is stopped.
func conditionsFor(role identity.Role, kind rpc.Kind) []condition {
	switch {
	case role == identity.Coordinator && kind != rpc.KindMarks:
		return mayServe
	case kind == rpc.KindApplied:
		return hasWhatClientsSaw
	}
	return []condition{hasRequestsMarks}
}

// allHold reports whether a request could be carried out without waiting.
func (e *engine) allHold(conditions []condition, marks []entry.Mark) bool {
	for _, each := range conditions {
		if !each.holds(e, marks) {
			return false
		}
	}
	return true
}

// awaitAll returns nil once a request may be carried out.
func (e *engine) awaitAll(c *call, conditions []condition, marks []entry.Mark) error {
	for _, each := range conditions {
		if each.holds(e, marks) {
			continue
		}
		if err := each.await(e, c, marks); err != nil {
			e.cfg.Log.Debug("refused a request", "from", c.from, "until", each.name, "error", err)
			return err
		}
	}
	return nil
}

func (e *engine) refuseIfForked() error {
	if err := e.forks.err(); err != nil {
		return fmt.Errorf("%w: %w", rpc.ErrElsewhere, err)
	}
	return nil
}
