package main

// promise has a coordinator note the round's ticket and give its mark. It reports whether that happened.
// If the coordinator has promised as much before, the round takes a later ticket and its other promises are void.
func (m *model) promise(s *state, r, c int) bool {
	round, co := &s.replicas[r].round, &s.coordinators[c]
	if !m.with(marks) || !m.presentCoordinators().has(c) || round.promised.has(c) || co.restarted && !m.with(trustNotes) {
		return false
	}
	if round.heard.size() < m.majority() || m.asksTwice() && round.earlier == 0 {
		return false
	}
	if m.with(leaderAdmits) {
		m.give(s, r, c)
		return true
	}
	if round.ticket <= co.ticket {
		past := max(round.term, co.ticket, s.clock)
		ticket := (past>>countBits + 1) << countBits
		if m.with(nextTerm) {
			ticket = past + 1
		}
		if int(past>>countBits) >= m.tickets || m.with(nextTerm) && int(past) > m.entries+m.tickets {
			return false
		}
		round.ticket = ticket
		round.promised = 0
		round.mark = 0
		if m.with(clockTickets) {
			s.clock = ticket
		}
	}
	co.ticket = round.ticket
	m.raiseBarrier(s, c)
	round.promised |= only(c)
	round.mark = s.later(round.mark, co.mark)
	return true
}

func (m *model) raiseBarrier(s *state, c int) {
	if m.with(barrier) {
		s.coordinators[c].barrier = s.written
	}
}

// admission returns the entry since which a log has had the coordinator on its roster, and whether it has.
func (s *state) admission(log ref, c int) (ref, bool) {
	if !s.entries[log].roster.has(c) {
		return 0, false
	}
	for log > 0 && s.entries[s.entries[log].parent].roster.has(c) {
		log = s.entries[log].parent
	}
	return log, true
}

// admitted reports whether a coordinator's own mark has the same admission of it as the log.
func (s *state) admitted(log ref, c int) bool {
	there, listed := s.admission(log, c)
	own, was := s.admission(s.coordinators[c].mark, c)
	return listed && was && there == own
}

// reply gives a coordinator any committed entry, however long ago that was and whatever has become of its leader.
func (m *model) reply(s *state, c int, next visit) {
	co := &s.coordinators[c]
	for e := range s.written {
		switch {
		case !s.entries[e].committed:
		case !s.admitted(e, c) && (!m.with(admitAlone) || !s.entries[e].roster.has(c)):
		case m.with(refuseOlder) && s.entries[e].term < co.ticket:
		case e < co.barrier && (!m.with(readsPass) || !m.readable(s, e)):
		default:
			t := *s
			t.entries[e].returned = e > 0
			if m.with(unmarkedReads) {
				unmarked := t
				next(step{text: "{c} returns {e}, and keeps no mark", c: c, e: e}, &unmarked)
			}
			t.coordinators[c].mark = s.later(co.mark, e)
			t.coordinators[c].restarted = false
			next(step{text: "{c} keeps the mark of {e}, and returns it", c: c, e: e}, &t)
		}
	}
}

// readable reports whether the entry's leader still leads, and a majority would answer its heartbeat.
func (m *model) readable(s *state, e ref) bool {
	var led bool
	var loyal int
	for _, r := range s.replicas[:m.replicas] {
		led = led || r.role == leader && r.term == s.entries[e].term
		if r.role != starting && r.term <= s.entries[e].term {
			loyal++
		}
	}
	return led && loyal >= m.majority()
}

// admit lets a coordinator take up its admission, once a later round is sure to learn of that: from a peer that has
// kept its mark, or from the logs, if every replica has it.
func (m *model) admit(s *state, c int, next visit) {
	if !m.with(rosterChanges) {
		return
	}
	adopt := func(how step, ticket uint8) {
		if !s.entries[how.e].roster.has(c) || s.admitted(how.e, c) || !s.behind(s.coordinators[c].mark, how.e) {
			return
		}
		t := *s
		t.coordinators[c].mark = how.e
		t.coordinators[c].ticket = max(s.coordinators[c].ticket, ticket)
		if !m.with(admitWithoutWait) {
			m.raiseBarrier(&t, c)
		}
		next(how, &t)
	}
	for d, peer := range s.coordinators[:m.coordinators] {
		if m.presentCoordinators().has(d) {
			adopt(step{text: "{c} is admitted by {d}'s mark of {e}", c: c, d: d, e: peer.mark}, peer.ticket)
		}
	}
	for e := range s.written {
		if m.awayReplicas == 0 && s.entries[e].committed && m.allFollow(s, e) {
			adopt(step{text: "{c} is admitted, since every replica has {e}", c: c, e: e}, s.entries[e].term>>countBits<<countBits)
		}
	}
}

// allFollow reports whether every replica takes part, is in the entry's term and holds it.
func (m *model) allFollow(s *state, e ref) bool {
	for _, r := range s.replicas[:m.replicas] {
		if r.role == starting || r.term != s.entries[e].term || !s.holds(r.log, e) {
			return false
		}
	}
	return true
}

func (m *model) restartCoordinator(s *state, c int) {
	s.coordinators[c].restarted = true
	m.raiseBarrier(s, c)
}

// putCoordinatorBack is the only fault of a coordinator that needs a step. A restart on its own disk only makes it return less.
func (m *model) putCoordinatorBack(s *state, c int, next visit) {
	if int(s.putBack) >= m.putBack {
		return
	}
	for e := range s.written {
		if s.holds(s.coordinators[c].mark, e) {
			t := *s
			t.putBack++
			t.coordinators[c] = coordinator{mark: e}
			m.restartCoordinator(&t, c)
			next(step{spends: true, text: "{c} is put back to {e}, with no ticket", c: c, e: e}, &t)
		}
	}
}
