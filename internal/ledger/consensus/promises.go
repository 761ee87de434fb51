package consensus

import (
	"slices"

	"regioncheck/internal/ledger/entry"
)

const (
	// Once a majority has answered, the other voters get stragglerTicks to do so. If the majority could elect
	// without this replica, it gets patientTicks. So do coordinators whose promises would only save the epoch.
	stragglerTicks, patientTicks = 4, 40

	// A ticket is ticketStride terms past all that were heard of, and so past any election that only an absent voter remembers.
	ticketStride = 256
	// lastTicket leaves a history a quarter of its terms for elections.
	lastTicket = 3 << 20
)

// A proof lets a round close on a bare majority, though this replica's own disk may be old.
//
// Every coordinator that the best log lists, or that such a coordinator's own list does, promises that it has returned nothing past
// that log. Each then raises its barrier, so whatever it returns later owes nothing to this replica's earlier runs. The replica
// spends a term that is far past any heard of, the ticket. The coordinators keep that, so that the next proof goes past it too.
//
// An entry that was committed and never returned may be lost, if a disk really was old. lab/check/recovery has the model.
type proof struct {
	nonce    uint64 // 0 while no promise is wanted
	began    int
	promises map[string]entry.Promise
	// past is the latest ticket that any coordinator had when it first promised, and ticket is this proof's own, once it is drawn.
	past, ticket uint64
	// lacking names the coordinators whose word is still needed, and ahead those that have returned more than the best log has.
	lacking, ahead []string
}

// HearPromise takes a coordinator's promise, which may be empty, and returns what it is still asked for.
func (n *Node) HearPromise(from string, promise entry.Promise) entry.Plea {
	p := &n.recovery.proof
	if p.nonce != 0 && promise.Nonce == p.nonce && !n.installing {
		if _, again := p.promises[from]; !again && entry.HistoryOf(promise.Ticket) == n.known.History {
			p.past = max(p.past, promise.Ticket)
		}
		p.promises[from] = promise
		n.closeRound()
		n.drain()
	}
	if given, ok := p.promises[from]; ok && given.Ticket >= p.ticket {
		return entry.Plea{}
	}
	return entry.Plea{Nonce: p.nonce, Ticket: p.ticket}
}

// Unproven says why a majority cannot go on without the replicas that Waiting names: it lacks the word of
// some coordinators, or some have been given entries that only those replicas hold.
func (n *Node) Unproven() (lacking, ahead []string) {
	return n.recovery.proof.lacking, n.recovery.proof.ahead
}

// closeOnMajority settles without the voters that have not answered, if the coordinators' promises allow it.
func (n *Node) closeOnMajority(term uint64, best entry.Position, trusted int) {
	r := &n.recovery
	if !n.isMajority(r.answers) || !n.provable(term, best) || r.settled && !best.Behind(r.floor) {
		return
	}
	if r.majorityAt == 0 {
		r.majorityAt = n.ticks
	}
	wait := stragglerTicks
	if trusted >= n.known.Quorum() {
		wait = patientTicks
	}
	switch {
	case n.ticks-r.majorityAt < wait:
	case len(n.known.Voters()) >= 5 && !n.isMajority(r.earlier): // as in mustAskAgain
		n.askAgain()
	case n.prove(term, best):
		n.cfg.Logger.Info("going on without some replicas: the coordinators have shown that the rest hold all that was returned", "without", n.Waiting())
		n.settleProven(term, best)
	}
}

// saveEpoch is called when all voters have answered. If most were starting, that ends the epoch, unless coordinators that
// have run throughout prove that nothing is lost. It reports whether they have, or still may.
func (n *Node) saveEpoch(term uint64, best entry.Position) bool {
	if n.recovery.settled { // A ticket for each of its rounds would keep the best log's holder from ever being elected.
		return false
	}
	// If every voter was starting, none has kept the epoch's time, and all may have forgotten a coordinator.
	if starting := n.starting(); starting < n.known.Quorum() || starting == len(n.known.Voters()) || !n.provable(term, best) {
		return false
	}
	if n.prove(term, best) {
		n.settleProven(term, best)
		return true
	}
	p := &n.recovery.proof
	return len(p.ahead) == 0 && n.ticks-p.began < patientTicks
}

func (n *Node) settleProven(term uint64, best entry.Position) {
	p := &n.recovery.proof
	term = max(term, p.ticket)
	if slices.ContainsFunc(n.needed(best), func(name string) bool { return p.promises[name].FromDisk }) {
		n.doubted = max(n.doubted, term)
	}
	n.settle(term, best)
}

// isMajority reports whether this replica is a voter, and makes a majority with those that have answered and are among the given.
// One that knows that it has lost entries does not count: it must catch up before it votes.
func (n *Node) isMajority(among map[string]standing) bool {
	heard := slices.DeleteFunc(n.known.Voters(), func(name string) bool {
		a, answered := n.recovery.answers[name]
		_, included := among[name]
		if name == n.cfg.Name {
			return n.standing().lost()
		}
		return !answered || !included || a.damaged || a.lost()
	})
	return slices.Contains(heard, n.cfg.Name) && len(heard) >= n.known.Quorum()
}

// holder returns the answer of the voter that has applied the most of the best log.
func (n *Node) holder(best entry.Position) (found standing) {
	for _, name := range n.known.Voters() {
		a := n.recovery.answers[name]
		if name == n.cfg.Name {
			a = n.standing()
		}
		if a.last == best && a.final.Index >= found.final.Index {
			found = a
		}
	}
	return found
}

// provable reports whether the best log says who the coordinators and the voters are, and no force is under way.
func (n *Node) provable(term uint64, best entry.Position) bool {
	holder := n.holder(best)
	return len(holder.listed) > 0 && !holder.changing && entry.HistoryOf(term) == n.known.History && best.History() == n.known.History &&
		entry.Elections(max(term, n.recovery.proof.past)) < lastTicket
}

// needed names the coordinators that must promise. The best log alone does not say: it may end in entries that an earlier proof gave up.
func (n *Node) needed(best entry.Position) (names []string) {
	for next := slices.Clone(n.holder(best).listed); len(next) > 0; next = next[1:] {
		if !slices.Contains(names, next[0]) {
			names = append(names, next[0])
			next = append(next, n.recovery.proof.promises[next[0]].Listed...)
		}
	}
	slices.Sort(names)
	return names
}

// prove moves the proof on, and reports whether it is complete.
func (n *Node) prove(term uint64, best entry.Position) bool {
	p := &n.recovery.proof
	if p.nonce == 0 {
		*p = proof{nonce: n.fresh(), began: n.ticks, promises: map[string]entry.Promise{}}
	}
	needed := n.needed(best)
	p.lacking, p.ahead = nil, nil
	for _, name := range needed {
		switch promise, given := p.promises[name]; {
		case best.Behind(promise.Mark) && !n.cfg.skipMarks:
			p.ahead = append(p.ahead, name)
		case !given || promise.FromDisk && n.sharesFate(promise.Machine):
			p.lacking = append(p.lacking, name)
		}
	}
	if len(p.lacking)+len(p.ahead) > 0 {
		return false
	}
	if p.ticket == 0 {
		p.past = max(p.past, term)
	}
	if vouched := n.holder(best).ticket; entry.HistoryOf(vouched) == n.known.History {
		p.past = max(p.past, vouched)
	}
	p.ticket = p.past + ticketStride
	p.lacking = slices.DeleteFunc(needed, func(name string) bool { return p.promises[name].Ticket >= p.ticket })
	return len(p.lacking) == 0
}

// sharesFate reports whether a coordinator's disk would have been put back with a voter's, and so is no second witness.
// A machine that has most of the voters, as in a rehearsal, is beyond any such guard.
func (n *Node) sharesFate(machine uint64) bool {
	var sharing int
	for _, name := range n.known.Voters() {
		if a, answered := n.recovery.answers[name]; answered && a.machine == machine || name == n.cfg.Name && n.cfg.Machine == machine {
			sharing++
		}
	}
	return machine == 0 || sharing > 0 && sharing < n.known.Quorum()
}
