package consensus

import (
	"maps"
	"slices"

	"regioncheck/internal/ledger/entry"
)

// A survey is what a replica knows at one moment: its peers' answers, its own standing and the newest view. Every rule of recovery
// that weighs answers is a function of it. It changes nothing, and is not kept across a change of the node.
type survey struct {
	self    string
	own     standing
	answers map[string]standing
	known   entry.View
	// notedTerm is the term of an earlier run, as in noting.
	notedTerm uint64
	// listened says that the run has lasted for aloneTicks.
	listened bool
	// neverRan is Config.NeverRan.
	neverRan func(name string) bool
}

func (n *Node) survey(answers map[string]standing) *survey {
	own := n.plainStanding()
	own.widening, own.members = n.widening(), n.membership.Digest()
	return &survey{
		self: n.cfg.Name, own: own, answers: answers, known: n.known,
		notedTerm: n.progress.term, listened: n.ticks >= aloneTicks, neverRan: n.cfg.NeverRan,
	}
}

// alone reports whether this replica is the only known voter.
func (s *survey) alone() bool { return slices.Equal(s.known.Voters(), []string{s.self}) }

// leading returns the answer of the latest leader, if there is one, and how many of the voters that answer have recovered.
func (s *survey) leading() (leader standing, trusted int) {
	voters := s.known.Voters()
	for name, a := range s.answers {
		if a.settled && slices.Contains(voters, name) {
			trusted++
		}
		if a.leader && a.term > leader.term {
			leader = a
		}
	}
	return leader, trusted
}

// logHolders names the replicas whose logs hold every committed entry between them.
func logHolders(view entry.View) []string {
	names := view.Voters()
	if len(names) != 2 {
		return names
	}
	// One of two voters, and a learner whose promotion is not yet known, are a majority.
	for _, replica := range view.Replicas {
		if replica.Learner {
			names = append(names, replica.Name)
		}
	}
	return names
}

// tally returns the highest term and the best log among the answers, and this replica's own.
// Only the named replicas' logs count.
func (s *survey) tally(names []string) (term uint64, best entry.Position) {
	term, best = s.highest(names)
	if forcedSince(s.known, term) && s.forceIsVoid() {
		term = s.unforcedTerm()
	}
	return term, best
}

func (s *survey) highest(names []string) (term uint64, best entry.Position) {
	term, best = s.own.term, s.own.last
	for name, a := range s.answers {
		// A learner's log may be longer than any voter's, and has helped to commit only if it holds a promotion.
		counts := slices.Contains(names, name) && (a.changing || slices.Contains(s.known.Voters(), name))
		if term = max(term, a.term); counts && best.Behind(a.last) {
			best = a.last
		}
	}
	return termAtLeast(term, s.notedTerm), best
}

// excused names the voters that the open round need not hear. That is rule 3 of suspension.go.
func (s *survey) excused() []string {
	outruns := func(a standing) bool { return a.widening > s.known.Version || forcedSince(s.known, a.term) }
	if outruns(s.own) {
		return nil
	}
	for _, a := range s.answers {
		if outruns(a) {
			return nil
		}
	}
	return s.known.Suspended()
}

// awaited names the replicas that have yet to give an answer that counts.
func (s *survey) awaited(counts func(standing) bool) []string {
	excused := slices.Concat(s.excused(), s.unstarted())
	return slices.DeleteFunc(logHolders(s.known), func(name string) bool {
		a, answered := s.answers[name]
		return answered && counts(a) || name == s.self || slices.Contains(excused, name)
	})
}

// heardMajority reports whether this replica is a voter, and makes a majority with those that have answered the round.
// One that knows that it has lost entries does not count: it must catch up before it votes.
func (s *survey) heardMajority() bool {
	heard := slices.DeleteFunc(s.known.Voters(), func(name string) bool {
		if name == s.self {
			return s.own.lost()
		}
		a, answered := s.answers[name]
		return !answered || a.damaged || a.lost()
	})
	return slices.Contains(heard, s.self) && len(heard) >= s.known.Quorum()
}

// entriesLost reports whether the answers show that an entry which no log has may have been committed.
func (s *survey) entriesLost(term uint64, best entry.Position) bool {
	answers := maps.Clone(s.answers)
	answers[s.self] = s.own
	lacking := func(at entry.Position) bool { return best.Behind(at) && !entry.HistoryOf(term).Replaces(at.History()) }
	var unknown int
	var owed []entry.Position
	for _, name := range s.known.Voters() {
		switch a := answers[name]; {
		case a.emptied: // Its note may be of a log that an operator has taken away.
			unknown++
		case a.owed.Index > 0 && lacking(a.applied):
			return true
		case lacking(a.owed):
			owed = append(owed, a.owed)
		}
	}
	if unknown >= s.known.Quorum() {
		return !forcedSince(s.known, term)
	}
	return slices.ContainsFunc(owed, func(at entry.Position) bool {
		holders := unknown
		for _, other := range owed {
			if !other.Behind(at) {
				holders++
			}
		}
		// Nobody applies an entry before its leader has written it, so a leader that has lost nothing speaks for its term.
		return holders >= s.known.Quorum() &&
			!slices.ContainsFunc(slices.Collect(maps.Values(answers)), func(a standing) bool { return a.led == at.Term && !a.lost() })
	})
}
