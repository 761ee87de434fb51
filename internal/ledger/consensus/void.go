package consensus

import (
	"maps"

	"go.etcd.io/raft/v3"

	"regioncheck/internal/ledger/entry"
)

// A force can stop half way, with its term on a minority. Raft would spread that term whenever the replicas next meet, and so end
// a history that has gone on meanwhile. So a replica whose order came to nothing recovers again, and takes the term back
// if it finds a majority that never had it. That is as safe as a start on an older state file.

// tickForce ends the run if an order has lapsed with no result.
func (n *Node) tickForce() {
	if n.ticks == n.forcing.until && n.leader == raft.None && n.inBareForce() {
		n.out.Reopen = true
	}
}

// outlivedBy reports whether a leader of the given term shows that the old history has gone on since this replica was forced.
// If so, the run ends before Raft can depose that leader.
func (n *Node) outlivedBy(term uint64) bool {
	outlived := n.forcing.order.History.Replaces(entry.HistoryOf(term)) && n.state.Vote == raft.None && n.leader == raft.None && n.inBareForce()
	if outlived {
		n.installing, n.out.Reopen = true, true
	}
	return outlived
}

// inBareForce reports whether the replica has a force's term, and no other sign of its history.
func (n *Node) inBareForce() bool {
	return forcedSince(n.known, n.state.Term) && !forcedSince(n.known, n.last.Term)
}

// withdrawTo replaces a void force's term. Raft cannot lower one, so the run ends once that is written.
func (n *Node) withdrawTo(term uint64) {
	n.cfg.Logger.Warn("dropping a force that never finished: a majority of the replicas have gone on without it")
	n.state.Term, n.state.Vote, n.installing = term, raft.None, true
	n.push(Write{Receipt: Receipt{reopens: true}})
}

// forceIsVoid reports whether, by the round's answers, only starting replicas have a force's term, and a majority has stayed out of it.
func (s *survey) forceIsVoid() bool {
	answers := map[string]standing{s.self: s.own}
	maps.Copy(answers, s.answers)
	for _, a := range answers {
		if forcedSince(s.known, a.last.Term) || forcedSince(s.known, a.term) && a.settled {
			return false
		}
	}
	var stayed int
	for _, name := range s.known.Voters() {
		if a, answered := answers[name]; answered && !a.lost() && !forcedSince(s.known, a.term) {
			stayed++
		}
	}
	return stayed >= s.known.Quorum()
}

// unforcedTerm returns the highest term that the round's answers show, but for those of a void force.
func (s *survey) unforcedTerm() (term uint64) {
	take := func(a standing) {
		term = max(term, a.last.Term)
		if !forcedSince(s.known, a.term) {
			term = max(term, a.term)
		}
	}
	take(standing{term: s.own.term, last: s.own.last})
	for _, a := range s.answers {
		take(a)
	}
	return termAtLeast(term, s.notedTerm)
}
