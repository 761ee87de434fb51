package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"regioncheck/internal/ledger/entry"
)

// A replica with no leader may hold verdicts that were returned, and that only their coordinator's marks can confirm.
// So it keeps track of whose marks it has heard.

// heardTicks is how long a coordinator counts as heard. One that runs repeats its marks many times in that.
const heardTicks = 80

// A hearing is the last time that a coordinator told its marks.
type hearing struct {
	tick int
	// log is where the log ended, and mark the latest entry that the coordinator knew to be committed.
	log, mark entry.Position
}

// NoteHeard follows a coordinator's marks, in the same turn. One that has none of its own has lost them, or has yet to read them.
func (n *Node) NoteHeard(coordinator string, own []entry.Mark) {
	if len(own) > 0 && n.leader == raft.None && !n.installing && n.durable == n.last && n.speaksForTail(own) {
		n.heard[coordinator] = hearing{tick: n.ticks, log: n.last, mark: own[len(own)-1].Position}
	}
}

// speaksForTail reports whether a coordinator's marks have confirmed all of this log that they could stand for. They have not if the
// oldest comes later, since it keeps only so many, or if one is of a term of the tail and could not be matched with it.
func (n *Node) speaksForTail(own []entry.Mark) bool {
	confirmed := n.fingerprint(n.confirmed()).Position
	unmatched := func(m entry.Mark) bool { return confirmed.Behind(m.Position) && m.Term <= n.last.Term }
	return confirmed == n.last || !confirmed.Behind(own[0].Position) && !slices.ContainsFunc(own, unmatched)
}

// heardSince reports whether a coordinator has told its marks to the log as it is now, lately and after the given tick.
func (n *Node) heardSince(coordinator string, tick int) bool {
	h, ok := n.heard[coordinator]
	return ok && h.log == n.last && h.tick > tick && n.ticks-h.tick < heardTicks
}

// enrolledExcept names the enrolled coordinators for which excused is false.
func (n *Node) enrolledExcept(excused func(coordinator string) bool) ([]string, error) {
	if n.cfg.Enrolled == nil {
		return nil, nil
	}
	names, err := n.cfg.Enrolled()
	return slices.DeleteFunc(slices.Clone(names), excused), err
}

// Unheard names the coordinators whose marks might confirm entries that this replica has not applied.
func (n *Node) Unheard() ([]string, error) {
	if n.leader != raft.None || n.recovery.diverged {
		return nil, nil
	}
	return n.enrolledExcept(func(name string) bool {
		return n.heardSince(name, -1) && n.hasTakenMarks()
	})
}

// hasTakenMarks reports whether all is applied that the marks heard so far confirm.
func (n *Node) hasTakenMarks() bool {
	return n.leader == raft.None && !n.recovery.diverged && !n.installing && n.durable == n.last && n.applied >= max(n.commit, n.markedIndex())
}
