package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"regioncheck/internal/ledger/entry"
)

// heardTicks is how long a coordinator counts as heard. One that runs repeats its marks many times in that.
const heardTicks = 80

// clientMarks is what coordinators' high-water marks have told a replica that has no leader. Its log may hold verdicts that were
// returned, and that only those marks can confirm. So it keeps track of whose it has heard.
//
// A hearing counts only for the log as it was then, and marked only while the log still holds that entry.
type clientMarks struct {
	log *raftLog
	// now is the node's count of ticks, and enrolled is Config.Enrolled.
	now      *int
	enrolled func() ([]string, error)

	heard  map[string]hearing // by coordinator
	marked entry.Position     // the last entry that a client has said is committed
}

// A hearing is the last time that a coordinator told its marks.
type hearing struct {
	tick int
	// log is where the log ended, and mark the latest entry that the coordinator knew to be committed.
	log, mark entry.Position
}

// NoteHeard follows a coordinator's marks, in the same turn. One that has none of its own has lost them, or has yet to read them.
func (n *Node) NoteHeard(coordinator string, own []entry.Mark) {
	if len(own) > 0 && n.leader == raft.None && !n.installing && n.durable == n.last && n.marks.speaksForTail(own, n.confirmed()) {
		n.marks.noteHeard(coordinator, own[len(own)-1].Position)
	}
}

func (c *clientMarks) noteHeard(coordinator string, mark entry.Position) {
	c.heard[coordinator] = hearing{tick: *c.now, log: c.log.last, mark: mark}
}

// noteCommitted takes a client's word on an entry of the log.
func (c *clientMarks) noteCommitted(at entry.Position) {
	if at.Index > c.markedIndex() {
		c.marked = at
	}
}

// markedIndex returns the last index of the log that a client has said is committed, or 0.
func (c *clientMarks) markedIndex() uint64 {
	if c.marked.Index == 0 || !c.log.holds(c.marked) {
		return 0
	}
	return c.marked.Index
}

// speaksForTail reports whether a coordinator's marks have confirmed all of this log that they could stand for. They have not if the
// oldest comes later, since it keeps only so many, or if one is of a term of the tail and could not be matched with it.
func (c *clientMarks) speaksForTail(own []entry.Mark, confirmedIndex uint64) bool {
	confirmed := c.log.fingerprint(confirmedIndex).Position
	unmatched := func(m entry.Mark) bool { return confirmed.Behind(m.Position) && m.Term <= c.log.last.Term }
	return confirmed == c.log.last || !confirmed.Behind(own[0].Position) && !slices.ContainsFunc(own, unmatched)
}

// heardSince reports whether a coordinator has told its marks to the log as it is now, lately and after the given tick.
func (c *clientMarks) heardSince(coordinator string, tick int) bool {
	h, ok := c.heard[coordinator]
	return ok && h.log == c.log.last && h.tick > tick && *c.now-h.tick < heardTicks
}

// enrolledExcept names the enrolled coordinators for which excused is false.
func (c *clientMarks) enrolledExcept(excused func(coordinator string) bool) ([]string, error) {
	if c.enrolled == nil {
		return nil, nil
	}
	names, err := c.enrolled()
	return slices.DeleteFunc(slices.Clone(names), excused), err
}

// Unheard names the coordinators whose marks might confirm entries that this replica has not applied.
func (n *Node) Unheard() ([]string, error) {
	if n.leader != raft.None || n.recovery.diverged {
		return nil, nil
	}
	return n.marks.enrolledExcept(func(name string) bool {
		return n.marks.heardSince(name, -1) && n.hasTakenMarks()
	})
}

// hasTakenMarks reports whether all is applied that the marks heard so far confirm.
func (n *Node) hasTakenMarks() bool {
	return n.leader == raft.None && !n.recovery.diverged && !n.installing && n.durable == n.last && n.applied >= max(n.commit, n.marks.markedIndex())
}
