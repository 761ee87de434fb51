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
	own       []entry.Mark
}

// NoteHeard follows a coordinator's marks, in the same turn. One that has none of its own has lost them, or has yet to read them.
func (n *Node) NoteHeard(coordinator string, own []entry.Mark) {
	n.weighAgainstProof(own)
	if len(own) > 0 && n.leader == raft.None && !n.installing && n.durable == n.last && n.speaksForTail(own) {
		n.heard[coordinator] = hearing{tick: n.ticks, log: n.last, mark: own[len(own)-1].Position, own: own}
	}
}

// A proof that went on without this replica may have given up entries that it has applied, and their challenges may since have
// had other verdicts. Marks show such a proof by the leap of their terms.
type missedProof struct {
	// after is the latest mark from after the leap, and before the latest from before it.
	before, after entry.Position
	// offers has the latest promise of each coordinator.
	offers map[string]entry.Promise
}

// ProofLeap is a step between two terms that only a proof, a force or a restore makes.
const ProofLeap = ticketStride / 2

func (n *Node) followsProof(at entry.Position) bool {
	return at.History() == n.last.History() && at.Term >= n.last.Term+ProofLeap
}

func (n *Node) weighAgainstProof(own []entry.Mark) {
	for _, m := range own {
		if n.followsProof(m.Position) {
			n.missed.after = later(n.missed.after, m.Position)
		} else if m.History() == n.last.History() {
			n.missed.before = later(n.missed.before, m.Position)
		}
	}
}

// DoubtedAfter returns the index after which such a proof may have given up this log's entries, or 0.
func (n *Node) DoubtedAfter() uint64 {
	if n.followsProof(n.missed.after) && n.missed.before.Behind(n.last) {
		return n.missed.before.Index
	}
	return 0
}

// speaksForProof reports whether a coordinator's marks bound what it had returned before such a proof. Those of a folder that was
// put back do not. So it must be the run that this log lists, or have a ticket from before all its marks that follow the leap.
func (n *Node) speaksForProof(coordinator string) bool {
	own, offer := n.heard[coordinator].own, n.missed.offers[coordinator]
	ticket := entry.Position{Term: offer.Ticket}
	beforeTicket := func(m entry.Mark) bool { return n.followsProof(m.Position) && m.Term < ticket.Term }
	return n.heardSince(coordinator, -1) && !n.followsProof(own[0].Position) &&
		(slices.Contains(n.listing.named(), entry.RunOf(coordinator, offer.Run)) || n.followsProof(ticket) && !slices.ContainsFunc(own, beforeTicket))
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

// Unheard names the coordinators whose marks might confirm entries that this replica has not applied, or that a proof left in doubt.
func (n *Node) Unheard() ([]string, error) {
	if n.leader != raft.None || n.recovery.diverged {
		return nil, nil
	}
	return n.enrolledExcept(func(name string) bool {
		return n.heardSince(name, -1) && n.hasTakenMarks() && (n.DoubtedAfter() == 0 || n.speaksForProof(name))
	})
}

// hasTakenMarks reports whether all is applied that the marks heard so far confirm.
func (n *Node) hasTakenMarks() bool {
	return n.leader == raft.None && !n.recovery.diverged && !n.installing && n.durable == n.last && n.applied >= max(n.commit, n.markedIndex())
}
