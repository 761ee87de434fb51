package consensus

import (
	"slices"

	"regioncheck/internal/ledger/entry"
)

const (
	// Once a majority has answered, the other voters get stragglerTicks to do so. If the majority could elect
	// without this replica, it gets patientTicks. So does each step of a proof that would only save the epoch.
	stragglerTicks, patientTicks = 4, 40

	// A ticket is ticketStride terms past all that were heard of, and so past any elections or leaps that only an absent voter remembers.
	ticketStride = 4 * mostLeap
	// lastTicket leaves a history a quarter of its terms for elections.
	lastTicket = 3 << 20
)

// A proof lets a round close on a bare majority, though this replica's disk may be old, or a copy of one that still runs.
// Its earlier run and the absent voters are a majority too. They may have committed more, and may go on doing so. But only
// coordinators return verdicts, so it is enough that none has returned such an entry, and that none will.
//
//   - Who promises: every run of a coordinator that the best log lists (see needed). No other run
//     can stand in, since its disk may be old or a copy too. The list has every enrolled coordinator, however long it has
//     been silent, since any may have served a history that a force or a restore began.
//   - The past: each promises that it has returned nothing beyond the best log, and has had no notice of a force.
//   - The future: each raises its barrier, and keeps the generations of the majority's runs as its fence. The barrier comes
//     down only through a leader that has dropped all earlier runs, and sends entries only to those that have too.
//   - The term: the replica spends one that is far past any heard of, the ticket. The coordinators keep that, so that the
//     next proof goes past it too.
//
// An entry that was committed and never returned may be lost, if a disk really was old. lab/check/recovery has the model.
type proof struct {
	nonce uint64 // 0 while no promise is wanted
	// movedAt is the tick at which it began, or at which a needed run last gave what was lacking.
	movedAt  int
	promises map[entry.Run]entry.Promise
	// earlier is the latest ticket that any coordinator had when it first promised.
	earlier uint64
	// past is at or past that and every term heard of, and ticket is this proof's own, once it is drawn.
	past, ticket uint64
	// lacking has the runs whose word is still needed, and ahead those that have returned more than the best log has.
	lacking, ahead []entry.Run
	// ended says that a run which is lacking has been followed by another, and so will hardly answer.
	ended bool
}

// HearPromise takes a coordinator's promise, which may have no nonce yet, and returns what it is still asked for.
func (n *Node) HearPromise(from string, promise entry.Promise) entry.Plea {
	n.missed.offers[from] = promise
	if plea, due := n.giveNotice(promise); due {
		return plea
	}
	r, run := &n.recovery, entry.RunOf(from, promise.Run)
	p := &r.proof
	var ticket uint64
	if entry.HistoryOf(promise.Ticket) == n.known.History {
		ticket = promise.Ticket
	}
	r.ticketHeard = max(r.ticketHeard, ticket)
	if p.nonce == 0 || n.installing {
		return entry.Plea{}
	}
	defer n.drain()
	// An earlier proof may have vouched for later runs than those of this round, which then begins again.
	if !n.takeFence(promise.Fence) {
		return entry.Plea{}
	}
	if p.nonce != 0 && promise.Nonce == p.nonce {
		if _, again := p.promises[run]; !again {
			p.earlier = max(p.earlier, ticket)
			p.past = max(p.past, ticket)
		}
		if slices.Contains(p.lacking, run) && promise.Ticket >= p.ticket {
			p.movedAt = n.ticks
		}
		p.promises[run] = promise
		n.closeRound()
	}
	if given, ok := p.promises[run]; p.nonce == 0 || ok && given.Ticket >= p.ticket {
		return entry.Plea{}
	}
	return entry.Plea{Nonce: p.nonce, Ticket: p.ticket, Fence: entry.Fence{History: n.known.History, Runs: n.generations}, Without: n.silent()}
}

// Unproven says why a majority cannot go on without the replicas that Waiting names: it lacks the word of some
// coordinators, or some have been given entries that only those replicas hold. If no word could help, it names nobody.
func (n *Node) Unproven() (lacking, ahead []string) {
	p := &n.recovery.proof
	if p.ended {
		return nil, namesOf(p.ahead)
	}
	return namesOf(p.lacking), namesOf(p.ahead)
}

func namesOf(runs []entry.Run) (names []string) {
	for _, run := range runs {
		names = append(names, run.Name())
	}
	slices.Sort(names)
	return slices.Compact(names)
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
	// A mark that is ahead settles nothing yet: it may be from a leader that others' proofs have let be elected since the answers.
	return n.ticks-n.recovery.proof.movedAt < patientTicks
}

func (n *Node) settleProven(term uint64, best entry.Position) {
	n.recovery.proven = true
	n.settle(max(term, n.recovery.proof.ticket), best)
}

// provenPast reports whether a proof came after the given entry, and this log has an entry from after that proof.
func (n *Node) provenPast(at entry.Position) bool {
	ticket := n.recovery.ticketHeard
	return at.Term < ticket && ticket < n.durable.Term && n.durable.Term == n.last.Term && entry.HistoryOf(ticket) == n.last.History()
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

// provable reports whether the best log says which runs of the coordinators to ask, and no force is under way.
func (n *Node) provable(term uint64, best entry.Position) bool {
	listed := n.holder(best).listed
	return len(listed) > 0 && !slices.ContainsFunc(listed, entry.Run.Unnumbered) &&
		entry.HistoryOf(term) == n.known.History && best.History() == n.known.History &&
		entry.Elections(max(term, n.recovery.proof.past)) < lastTicket
}

// needed returns the runs that must promise. If the best log ends before an earlier proof, it may end in entries which that
// proof gave up, and one may have taken a run off. The coordinators' own lists then count too. Otherwise they are only older.
func (n *Node) needed(best entry.Position) (runs []entry.Run) {
	p := &n.recovery.proof
	for next := slices.Clone(n.holder(best).listed); len(next) > 0; next = next[1:] {
		if !slices.Contains(runs, next[0]) {
			runs = append(runs, next[0])
			if p.earlier > best.Term {
				next = append(next, p.promises[next[0]].Listed...)
			}
		}
	}
	slices.Sort(runs)
	return runs
}

// prove moves the proof on, and reports whether it is complete.
func (n *Node) prove(term uint64, best entry.Position) bool {
	p := &n.recovery.proof
	if p.nonce == 0 {
		*p = proof{nonce: n.fresh(), movedAt: n.ticks, promises: map[entry.Run]entry.Promise{}}
	}
	needed := n.needed(best)
	n.weighPromises(needed, best)
	if len(p.lacking)+len(p.ahead) > 0 || n.mayHaveChangedTwice(best) {
		return false
	}
	if p.ticket == 0 {
		p.past = max(p.past, term)
	}
	if vouched := n.holder(best).ticket; entry.HistoryOf(vouched) == n.known.History {
		p.past = max(p.past, vouched)
	}
	p.ticket = p.past + ticketStride
	p.lacking = slices.DeleteFunc(needed, func(run entry.Run) bool { return p.promises[run].Ticket >= p.ticket })
	return len(p.lacking) == 0
}

// weighPromises finds the runs that are lacking or ahead. A run that is not needed proves nothing, but its mark can still disprove.
func (n *Node) weighPromises(needed []entry.Run, best entry.Position) {
	p := &n.recovery.proof
	p.lacking = slices.DeleteFunc(slices.Clone(needed), func(run entry.Run) bool { return p.promises[run].Nonce != 0 })
	p.ahead, p.ended = nil, false
	for run, promise := range p.promises {
		replaced := entry.HistoryOf(promise.Ticket).Replaces(best.History())
		if replaced || best.Behind(promise.Mark) && !n.cfg.skipMarks {
			p.ahead = append(p.ahead, run)
		}
		if slices.Contains(namesOf(p.lacking), run.Name()) {
			p.ended = true
		}
	}
}

// mayHaveChangedTwice reports whether the members may be two changes past the known ones, so that majorities need not overlap.
// A second change waits for a mark past the first (see mayChangeMembers). The holder soon applies all that marks confirm.
func (n *Node) mayHaveChangedTwice(best entry.Position) bool {
	holder := n.holder(best)
	for _, promise := range n.recovery.proof.promises {
		if holder.changing && holder.final.Behind(promise.Mark) {
			return true
		}
	}
	return false
}
