package consensus

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// This is a model of recovery and of the rules in suspension.go, small enough to visit every state of. It shares no code with a Node.
// It has three voters, any of which may lose its disk, any number of times, but one at a time. Only terms and entries are bounded.
//
// It leaves out what can only forbid a step. So every replica has applied all that it holds of what is committed, and one that restarts
// on its own disk holds no round. A leader keeps its term until it hears of a later one, and commits whenever it likes, which stands
// for late messages. An election is one step, since the recount proves such a moment. A leader writes before it sends.

var (
	modelTerms   = flag.Int("model-terms", 2, "how many terms the model has")
	modelEntries = flag.Int("model-entries", 3, "how long its logs grow")
)

const (
	modelVoters          = 3
	mostTerms, mostItems = 4, 4
	// nobody is no voter.
	nobody = modelVoters
)

// A rule is one that the model can go without.
type rule int

const (
	everyRule rule = iota
	suspensionBindsWhenAppended
	reinstatementBindsWhenApplied
	ownVoteIsSuspendedToo
	reinstatementIsLookedFor
	suspendedLeaderCommitsNothing
)

// An item is an entry: its term, and who is suspended from it on.
type item struct{ term, suspended uint8 }

// An items is a log. Item 0 is in every one.
type items struct {
	last uint8
	at   [mostItems + 1]item
}

func (l items) end() item { return l.at[l.last] }

// rank orders logs as an election does.
func (l items) rank() uint8 { return l.end().term*(mostItems+1) + l.last }

func (l items) upTo(last uint8) items {
	clear(l.at[last+1:])
	l.last = last
	return l
}

func (l items) with(next item) items {
	l.last++
	l.at[l.last] = next
	return l
}

// shared returns the last index up to which two logs agree.
func (l items) shared(other items) (last uint8) {
	for last < min(l.last, other.last) && l.at[last+1] == other.at[last+1] {
		last++
	}
	return last
}

// version counts the changes of members. Suspensions and reinstatements take turns.
func (l items) version() (version uint8) {
	for i := range l.last {
		if l.at[i].suspended != l.at[i+1].suspended {
			version++
		}
	}
	return version
}

type modelVoter struct {
	log   items
	term  uint8
	leads bool
	match [modelVoters]uint8
}

// A modelRound is that of the voter which has lost its disk, and lasts until that has caught up.
type modelRound struct {
	asker uint8
	// excused is suspended by the view that it knew, which had that version.
	excused, version uint8
	heard            [modelVoters]bool
	floor            uint8
	settled          bool
}

var noRound = modelRound{asker: nobody, excused: nobody}

type modelState struct {
	voters [modelVoters]modelVoter
	round  modelRound
	// The rest is known to no replica. led has the longest log of each term's leader, and so all that an old disk can hold.
	committed items
	led       [mostTerms + 1]items
	lastTerm  uint8
}

// A move is a step of one voter, often with another.
type move struct {
	what     string
	by, with uint8
}

// A model visits states in the order of their distance from the first, so the first violation has the shortest trace.
type model struct {
	without        rule
	terms, entries uint8
	seen           map[modelState]bool
	visits         []visit
	current        int
	violation      error
}

type visit struct {
	state modelState
	from  int
	move  move
}

func (m *model) reach(s modelState, how move) {
	if r := s.round; r.settled && s.voters[r.asker].log.rank() >= r.floor {
		s.round = noRound
	}
	for i := range s.voters { // What is committed needs no acknowledgement.
		for j, match := range s.voters[i].match {
			if match > 0 && match <= s.voters[i].log.shared(s.committed) {
				s.voters[i].match[j] = 0
			}
		}
	}
	if like := canonical(s); !m.seen[like] {
		m.seen[like] = true
		m.visits = append(m.visits, visit{s, m.current, how})
	}
}

var modelSeed = maphash.MakeSeed()

// canonical returns the same one of all the states that differ only in the voters' names.
func canonical(s modelState) modelState {
	first, least := s, maphash.Comparable(modelSeed, s)
	for i := range uint8(5) {
		s.swap(i % 2)
		if hash := maphash.Comparable(modelSeed, s); hash < least {
			first, least = s, hash
		}
	}
	return first
}

// swap exchanges a voter's name with the next one's.
func (s *modelState) swap(a uint8) {
	b := a + 1
	names := [...]uint8{0, 1, 2, nobody}
	names[a], names[b] = b, a
	rename := func(l *items) {
		for i := range l.at {
			if l.at[i].term > 0 {
				l.at[i].suspended = names[l.at[i].suspended]
			}
		}
	}
	s.voters[a], s.voters[b] = s.voters[b], s.voters[a]
	for i := range s.voters {
		v := &s.voters[i]
		v.match[a], v.match[b] = v.match[b], v.match[a]
		rename(&v.log)
	}
	for i := range s.led {
		rename(&s.led[i])
	}
	rename(&s.committed)
	r := &s.round
	r.asker, r.excused, r.heard[a], r.heard[b] = names[r.asker], names[r.excused], r.heard[b], r.heard[a]
}

func (m *model) violate(problem string, last move) {
	trace := []string{fmt.Sprint(last)}
	for v := m.visits[m.current]; v.move.what != ""; v = m.visits[v.from] {
		trace = append(trace, fmt.Sprint(v.move))
	}
	slices.Reverse(trace)
	m.violation = fmt.Errorf("%s after %s", problem, strings.Join(trace, " "))
}

// counts is rule 2.
func (m *model) counts(s *modelState, by, voter uint8) bool {
	log := s.voters[by].log
	first, last := log.shared(s.committed), log.last
	suspends := func(i item) bool { return i.suspended == voter }
	switch m.without {
	case suspensionBindsWhenAppended:
		last = first
	case reinstatementBindsWhenApplied:
		first = last
	default:
	}
	return !slices.ContainsFunc(log.at[first:last+1], suspends)
}

func (s *modelState) asking(voter uint8) bool { return s.round.asker == voter && !s.round.settled }

func (v *modelVoter) follow(term uint8) { *v = modelVoter{log: v.log, term: term} }

// elect has a candidate win with the votes of all but one voter. Its own vote may be the one that is left out.
func (m *model) elect(s modelState, by, absent uint8) {
	log, term := s.voters[by].log, s.voters[by].term
	if s.round.asker == by {
		return
	}
	for voter := range uint8(modelVoters) {
		if voter == absent {
			continue
		}
		counts := m.counts(&s, by, voter) || voter == by && m.without == ownVoteIsSuspendedToo
		if !counts || s.asking(voter) || log.rank() < s.voters[voter].log.rank() || s.round.asker == voter && log.rank() < s.round.floor {
			return
		}
		term = max(term, s.voters[voter].term)
	}
	how := move{"wins without", by, absent}
	switch {
	case term < s.lastTerm:
		m.violate("a term is won twice", how)
	case log.shared(s.committed) < s.committed.last:
		m.violate("a leader lacks a committed entry", how)
	case term < m.terms && log.last < m.entries:
		s.lastTerm++
		for voter := range uint8(modelVoters) {
			if voter != absent {
				s.voters[voter].follow(s.lastTerm)
			}
		}
		s.voters[by] = modelVoter{log: log, term: s.lastTerm, leads: true}
		m.add(s, by, log.end().suspended, how)
	}
}

func (m *model) add(s modelState, by, suspended uint8, how move) {
	leader := &s.voters[by]
	leader.log = leader.log.with(item{leader.term, suspended})
	s.led[leader.term] = leader.log
	m.reach(s, how)
}

// propose appends a command, or a change of members if the leader has applied the last one and an entry of its own.
func (m *model) propose(s modelState, by uint8) {
	leader := s.voters[by]
	if leader.log.last == m.entries {
		return
	}
	now, applied := leader.log.end().suspended, leader.log.upTo(leader.log.shared(s.committed))
	m.add(s, by, now, move{"proposes a command", by, by})
	switch {
	case applied.end().term != leader.term || applied.version() != leader.log.version():
	case now != nobody:
		m.add(s, by, nobody, move{"reinstates", by, now})
	default:
		for voter := range uint8(modelVoters) {
			if voter != by {
				m.add(s, by, voter, move{"suspends", by, voter})
			}
		}
	}
}

// replicate has a follower take any part of a leader's log, and acknowledge it.
func (m *model) replicate(s modelState, by, to uint8) {
	leader, follower := s.voters[by], s.voters[to]
	if s.asking(to) || follower.term > leader.term {
		return
	}
	shared := leader.log.shared(follower.log)
	counts := m.counts(&s, by, to) && (m.counts(&s, by, by) || m.without == suspendedLeaderCommitsNothing) // rules 2 and 5
	for last := shared; last <= leader.log.last; last++ {
		if s.voters[to].follow(leader.term); last > shared {
			s.voters[to].log = leader.log.upTo(last)
		}
		if counts && leader.log.at[last].term == leader.term { // No other acknowledgement can commit anything.
			s.voters[by].match[to] = last
		}
		m.reach(s, move{"appends to", by, to})
	}
}

func (m *model) commit(s modelState, by uint8) {
	leader := s.voters[by]
	if m.counts(&s, by, by) {
		leader.match[by] = leader.log.last
	}
	slices.Sort(leader.match[:])
	for last := leader.match[modelVoters/2]; last > 0 && leader.log.at[last].term == leader.term; last-- {
		switch shared := leader.log.shared(s.committed); {
		case shared < min(last, s.committed.last):
			m.violate("another entry is committed", move{"commits", by, by})
		case last > s.committed.last:
			next := s
			next.committed = leader.log.upTo(last)
			m.reach(next, move{"commits", by, by})
		}
	}
}

// forget starts a voter with any view that has been committed. Its disk matters to nobody until its round closes, and is chosen then.
func (m *model) forget(s modelState, by uint8) {
	s.voters[by] = modelVoter{}
	for known := range s.committed.last + 1 {
		s.round = modelRound{asker: by, excused: nobody}
		if view := s.committed.upTo(known); view.end().suspended != nobody && view.end().suspended != by {
			s.round.excused, s.round.version = view.end().suspended, view.version()
		}
		m.reach(s, move{"forgets", by, by})
	}
}

// hear adds an answer to the round, and follows rule 3. It reports whether that was the last answer that the round needs.
func (m *model) hear(s *modelState, from uint8) bool {
	r, answer := &s.round, &s.voters[from]
	answer.match[r.asker], r.heard[from], r.floor = 0, true, max(r.floor, answer.log.rank())
	s.voters[r.asker].term = max(s.voters[r.asker].term, answer.term)
	if answer.log.version() > r.version && m.without != reinstatementIsLookedFor {
		r.excused, r.version = nobody, 0
	}
	heard := r.heard
	if r.excused != nobody {
		heard[r.excused] = true
	}
	return !slices.Contains(heard[:], false)
}

func (m *model) answer(s modelState, by uint8) {
	m.hear(&s, by)
	m.reach(s, move{"answers", by, s.round.asker})
}

// settle closes the round, if it may, on any log that there has been.
func (m *model) settle(s modelState, by uint8) {
	for _, log := range s.led[1 : s.lastTerm+1] {
		for last := int(log.last); last >= 0 && log.at[last].term == log.end().term; last-- {
			next := s
			next.voters[by] = modelVoter{log: log.upTo(uint8(last)), term: max(s.voters[by].term, log.end().term)}
			if m.hear(&next, by) {
				next.round = modelRound{asker: by, excused: nobody, floor: next.round.floor, settled: true}
				m.reach(next, move{"settles without", by, s.round.excused})
			}
		}
	}
}

func (m *model) expand(s modelState) {
	for by := range uint8(modelVoters) {
		for with := range uint8(modelVoters) {
			if m.elect(s, by, with); s.voters[by].leads && with != by {
				m.replicate(s, by, with)
			}
		}
		if s.voters[by].leads {
			m.propose(s, by)
			m.commit(s, by)
		}
		if s.round.asker == nobody || s.round.asker == by {
			m.forget(s, by)
		}
		if s.asking(by) {
			m.settle(s, by)
		} else if s.round.asker != nobody && !s.round.settled && !s.round.heard[by] {
			m.answer(s, by)
		}
	}
}

// explore returns how many states it has visited, and the first violation.
func explore(terms, entries int, without rule) (int, error) {
	m := &model{without: without, terms: uint8(terms), entries: uint8(entries), seen: map[modelState]bool{}}
	founded := items{at: [mostItems + 1]item{{term: 1, suspended: nobody}}}
	first := modelState{round: noRound, committed: founded, lastTerm: 1}
	for voter := range first.voters {
		first.voters[voter] = modelVoter{log: founded, term: 1, leads: voter == 0}
	}
	first.led[1] = founded
	for m.reach(first, move{}); m.current < len(m.visits) && m.violation == nil; m.current++ {
		m.expand(m.visits[m.current].state)
	}
	return len(m.visits), m.violation
}

func TestNoStateOfTheModelLosesAnEntry(t *testing.T) {
	t.Parallel()
	require.True(t, *modelTerms <= mostTerms && *modelEntries <= mostItems)
	states, err := explore(*modelTerms, *modelEntries, everyRule)
	require.NoError(t, err)
	t.Logf("%d states", states)
}

func TestTheModelNeedsEachRule(t *testing.T) {
	t.Parallel()
	for without := everyRule + 1; without <= suspendedLeaderCommitsNothing; without++ {
		states, err := explore(2, 3, without)
		require.Error(t, err, "without rule %d", without)
		t.Logf("without rule %d, in %d states: %v", without, states, err)
	}
}
