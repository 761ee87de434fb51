package main

// rules are added to those of 0.5.1, which are always in force.
type rules uint32

const (
	// askTwice: of five replicas, an answer counts only if the same run has answered an earlier asking. A leader's word needs one.
	askTwice rules = 1 << iota
	// replicasOut: the log says which replicas count in no quorum, and a round need not hear those.
	replicasOut
	// marks: a round also closes on a majority, and a promise from each coordinator on the roster.
	marks
	// rosterChanges: the log takes coordinators off the roster, and admits them.
	rosterChanges
	// refuseOlder: a promise is to refuse terms before the ticket.
	refuseOlder
	// barrier: a promise is to return nothing until an entry that was written after it is committed.
	barrier
	// trustNotes: a coordinator that has restarted, and has had no reply since, may promise.
	trustNotes
	// clockTickets: a ticket is also later than every earlier one by the clocks.
	clockTickets
	// leaderAdmits: the steps in built.go.
	leaderAdmits
	// fence: the barrier comes down only through a majority that refuses all runs before those that were promised.
	fence
	// keepEnrolled: no coordinator is taken off the roster for its silence.
	keepEnrolled
	// notice: a coordinator keeps the term of a force as its ticket, before any entry is written in it.
	notice

	// The rest are mistakes, which the search must find.

	trustOwnDisk     // a replica that starts asks nobody
	twiceOfAnyRun    // the second answer may be from another run than the first
	outWhenWritten   // a round believes an entry that puts a replica out, though it is not committed
	inWhenCommitted  // a round ignores an entry that lets a replica in, until it is committed
	outFromOwnDisk   // a round goes by its own log for who is out
	outStillVotes    // a replica that is out counts in elections
	nextTerm         // a ticket is the next term, and not the next era
	unmarkedReads    // a coordinator may return what it has read without keeping its mark
	readsPass        // a read that was asked for after the promise passes the barrier
	admitAlone       // a coordinator takes the leader's word that it has been admitted
	admitWithoutWait // an admission raises no barrier
	rosterFromMarks  // a round ignores the rosters in the logs that it hears
	rosterFromLog    // a round ignores the rosters that promises name
	acksOfAnyTime    // a coordinator serves once each replica has acknowledged its joining, at whatever time
	ticketsForgotten // a round ignores the tickets of earlier ones
	changesUnmarked  // a change of members waits for no mark past the last
	staleMembers     // a proof goes by the members before a change that its marks confirm
)

const (
	askOnce = rules(0)
	today   = askTwice
	// These are the two ideas as they were first put.
	firstIdea  = today | replicasOut
	secondIdea = today | marks | refuseOlder | trustNotes
	chosen     = today | marks | rosterChanges | barrier | trustNotes
	// built is the design of release 0.6.0, and bound that of 0.7.0.
	built = chosen | leaderAdmits
	bound = built&^trustNotes | fence | keepEnrolled | notice
)

// A model is a design, a cluster and the bounds of a search.
type model struct {
	rules                  rules
	replicas, coordinators int
	// entries bounds what leaders write, and so elections too. tickets bounds eras, and putBack coordinators that lose their disks.
	entries, restarts, tickets, putBack int
	// atOnce makes a round a single step. Otherwise anything can happen between two answers.
	atOnce bool
	// twins allows one replica to run twice, and forces allows one force.
	twins, forces bool
	// members starts with three voters, and lets leaders change them. Only one disk may be lost at a time.
	members bool
	// unserved lets a disk be put back after a force, though no coordinator has yet returned anything of the new history.
	unserved bool
	// walks, if set, is how many random runs to make in place of an exhaustive search.
	walks int
	// These do nothing and hear nothing. A search for safety needs none, since any node may stand still in it.
	awayReplicas, awayCoordinators set
}

// A step describes a move. Its text has {r} for the replica, {p} for a peer, {c} and {d} for coordinators, {s} for
// the set of replicas and {e} for the entry.
type step struct {
	text       string
	r, p, c, d int
	s          set
	e          ref
	spends     bool // it uses up one of the bounds
}

type visit func(step, *state)

func (m *model) with(r rules) bool { return m.rules&r != 0 }
func (m *model) majority() int     { return m.replicas/2 + 1 }
func (m *model) present() set      { return firstOf(m.replicas) &^ m.awayReplicas }
func (m *model) presentCoordinators() set {
	return firstOf(m.coordinators) &^ m.awayCoordinators
}

// healthy returns a cluster whose first replica leads, and in which all have the same log.
func (m *model) healthy() state {
	s := state{written: 1}
	s.entries[0] = entry{term: 1, roster: firstOf(m.coordinators), committed: true}
	for r := range m.replicas {
		s.replicas[r] = replica{role: follower, term: 1}
	}
	if m.members {
		s.entries[0].learners = firstOf(m.replicas) &^ firstOf(fewestVoters)
	}
	s.replicas[0].role = leader
	return s
}

// starts adds clusters in which some are out already, so that the bound on entries is not spent on that.
func (m *model) starts() []state {
	all := []state{m.healthy()}
	for n := 1; m.with(replicasOut) && n < m.majority(); n++ {
		s := m.healthy()
		s.entries[0].out = firstOf(n) << (m.replicas - n)
		all = append(all, s)
	}
	for n := 1; m.with(rosterChanges) && n < m.coordinators; n++ {
		s := m.healthy()
		s.entries[0].roster = firstOf(n)
		all = append(all, s)
	}
	return all
}

// moves visits every state that can follow s.
func (m *model) moves(s *state, next visit) {
	for r := range m.replicas + 1 {
		if !m.running(s).has(r) {
			continue
		}
		switch s.replicas[r].role {
		case starting:
			m.ask(s, r, next)
		case follower:
			m.campaign(s, r, next)
		case leader:
			m.campaign(s, r, next)
			m.propose(s, r, next)
			m.replicate(s, r, next)
		}
		if r != m.original() {
			m.crash(s, r, next)
			m.copyDisk(s, r, next)
			m.hearOfCopy(s, r, next)
			m.force(s, r, next)
		}
	}
	for c := range m.coordinators {
		if !m.presentCoordinators().has(c) {
			continue
		}
		if m.with(leaderAdmits) {
			m.replyIfListed(s, c, next)
		} else {
			m.reply(s, c, next)
			m.admit(s, c, next)
		}
		m.putCoordinatorBack(s, c, next)
	}
}
