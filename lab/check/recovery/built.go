package main

// These are the steps of the design as it is built, where it differs from the one that was first chosen. The leader admits
// a coordinator in two entries, so coordinators never talk to each other. A round first reads the tickets and then raises them, so none outbids another.

// give has a coordinator raise its barrier, and tell the round its mark, that mark's roster and its ticket.
func (m *model) give(s *state, r, c int) {
	round, co := &s.replicas[r].round, s.coordinators[c]
	m.raiseBarrier(s, c)
	m.showFence(s, c, r)
	s.coordinators[c].fenced = co.fenced || m.with(fence) && s.knowing().has(r)
	round.promised |= only(c)
	round.mark = s.later(round.mark, co.mark)
	round.named |= s.entries[co.mark].roster
	if !m.with(ticketsForgotten) {
		round.ticket = max(round.ticket, co.ticket)
	}
}

// needed returns the coordinators that any promise names, or the best log does from its last committed entry on.
func (m *model) needed(s *state, round *round) (names set) {
	stale := m.with(keepEnrolled) && round.ticket <= s.entries[round.best].term
	if !m.with(rosterFromLog) && !stale {
		names = round.named
	}
	for e := round.best; ; e = s.entries[e].parent {
		if names |= s.entries[e].roster; s.entries[e].committed {
			return names
		}
	}
}

// closeOnPromises draws the ticket, has the coordinators keep it, and settles.
func (m *model) closeOnPromises(s *state, r int, next visit) {
	round := &s.replicas[r].round
	era := max(round.term, round.ticket, s.entries[round.best].ticket) >> countBits
	if m.needed(s, round)&^round.promised != 0 || s.behind(round.best, round.mark) || int(era) >= m.tickets {
		return
	}
	t, ticket := *s, (era+1)<<countBits
	for c := range m.coordinators {
		if round.promised.has(c) {
			t.coordinators[c].ticket = max(s.coordinators[c].ticket, ticket)
			m.showFence(&t, c, r)
		}
	}
	t.settle(r, ticket, round.best)
	next(step{text: "{r} closes its round on {s} and the marks, with the floor {e}", r: r, s: round.heard, e: round.best}, &t)
}

// proposeRosters has a leader drop a coordinator, let one join, or list one that has joined.
func (m *model) proposeRosters(s *state, r int, next visit) {
	log := s.replicas[r].log
	last := s.entries[log]
	write := func(roster, joining set, ticket uint8) {
		t := *s
		e := m.write(&t, r, last.out, roster)
		t.entries[e].joining, t.entries[e].ticket = joining, max(last.ticket, ticket)
		next(step{spends: true, text: "{r} writes {e}", r: r, e: e}, &t)
	}
	for c := range m.coordinators {
		if !last.roster.has(c) {
			write(last.roster|only(c), last.joining|only(c), 0)
		} else if last.listed()&^only(c) != 0 && !m.with(keepEnrolled) {
			write(last.roster&^only(c), last.joining&^only(c), 0)
		}
		if !last.joining.has(c) {
			continue
		}
		joined, heldByAll := log, false
		for e := log; s.entries[e].joining.has(c); e = s.entries[e].parent {
			held := s.entries[e].heldByAll || m.with(acksOfAnyTime) && s.entries[e].acks == firstOf(m.replicas)
			joined, heldByAll = e, heldByAll || held && s.entries[e].term == last.term
		}
		if heldByAll || m.with(admitAlone) {
			write(last.roster, last.joining&^only(c), 0)
		}
		for d, peer := range s.coordinators[:m.coordinators] {
			checkedIn := m.presentCoordinators().has(d) && (!peer.fenced || s.knowing().has(r))
			if checkedIn && last.listed().has(d) && !s.behind(peer.mark, joined) {
				write(last.roster, last.joining&^only(c), peer.ticket)
			}
		}
	}
}

func (e entry) listed() set { return e.roster &^ e.joining }

// replyIfListed gives a coordinator any committed entry that passes its barrier. It takes the mark, and returns the entry if that lists it.
func (m *model) replyIfListed(s *state, c int, next visit) {
	co := &s.coordinators[c]
	for e := co.barrier; e < s.written; e++ {
		if s.entries[e].committed && m.passesFence(s, c, e) {
			t := *s
			t.entries[e].returned = s.entries[e].returned || e > 0 && s.entries[e].listed().has(c)
			t.coordinators[c].mark = s.later(co.mark, e)
			t.coordinators[c].restarted = false
			next(step{text: "{c} keeps the mark of {e}, and returns it if it is listed", c: c, e: e}, &t)
		}
	}
}
