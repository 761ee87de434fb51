package main

// ask moves a starting replica's round on.
func (m *model) ask(s *state, r int, next visit) {
	if m.atOnce {
		m.askAtOnce(s, r, next)
		return
	}
	if s.replicas[r].round.heard == 0 {
		t := *s
		m.hear(&t, r, r)
		s = &t
	}
	m.closeRound(s, r, next)
	if first := &s.replicas[r].round; m.asksTwice() && m.enough(s, first) && first.heard&^first.earlier != 0 {
		t := *s
		t.replicas[r].round = round{earlier: first.heard &^ first.ended}
		next(step{text: "{r} asks again", r: r}, &t)
	}
	for p := range m.replicas {
		if m.present().has(p) && !s.replicas[r].round.heard.has(p) {
			t := *s
			m.hear(&t, r, p)
			next(step{text: "{r} hears {p}", r: r, p: p}, &t)
		}
	}
	for c := range m.coordinators {
		if t := *s; m.promise(&t, r, c) {
			next(step{text: "{c} promises {r}", r: r, c: c}, &t)
		}
	}
}

func (m *model) askAtOnce(s *state, r int, next visit) {
	for peers := m.present(); peers != 0; peers = (peers - 1) & m.present() {
		if !peers.has(r) || peers.size() < m.majority() {
			continue
		}
		heard := *s
		for p := range m.replicas {
			if peers.has(p) {
				m.hear(&heard, r, p)
			}
		}
		heard.replicas[r].round.earlier = peers // Nothing happens between the two askings.
		m.closeRound(&heard, r, next)
		for asked := m.presentCoordinators(); asked != 0; asked = (asked - 1) & m.presentCoordinators() {
			t := heard
			for i := range 2 * m.coordinators { // twice, since a later one may raise the ticket
				if c := i % m.coordinators; asked.has(c) {
					m.promise(&t, r, c)
				}
			}
			m.closeRound(&t, r, next)
		}
	}
}

// hear takes an answer. A leader that answers stops counting what the asker's earlier runs acknowledged.
func (m *model) hear(s *state, r, p int) {
	round, peer := &s.replicas[r].round, s.replicas[p]
	round.heard |= only(p)
	m.passOn(s, only(r)|only(p))
	round.term = max(round.term, peer.term)
	round.best = s.later(round.best, peer.log)
	if peer.role != starting {
		round.trusted++
	}
	if peer.role == leader {
		s.dropAcks(p, only(r))
		round.led = true
		round.leaders = s.later(round.leaders, peer.log)
	}
	if m.with(outFromOwnDisk) && p != r {
		return
	}
	if m.with(replicasOut | rosterChanges) {
		round.hold(s, peer.log)
	}
	if m.with(inWhenCommitted) { // A follower learns of a commit only with the next entry.
		peer.log = s.entries[peer.log].parent
	}
	if m.with(replicasOut) {
		round.sure = s.later(round.sure, s.lastCommitted(peer.log))
	}
}

// excused returns the replicas that are out by the last committed entry heard of, and by every later one that was heard.
func (m *model) excused(s *state, round *round) set {
	if m.with(outWhenWritten) {
		return s.entries[round.best].out
	}
	out := s.entries[round.sure].out
	for e := range s.written {
		if round.holds(e) && s.behind(round.sure, e) && !m.with(inWhenCommitted) {
			out &= s.entries[e].out
		}
	}
	return out
}

func (m *model) asksTwice() bool { return m.with(askTwice) && m.replicas >= 5 }

// enough reports whether the round has heard enough replicas to ask them again.
func (m *model) enough(s *state, round *round) bool {
	return m.covers(s, round, round.heard) || m.with(marks) && round.heard.size() >= m.majority()
}

// covers reports whether the round needs no replica but those.
func (m *model) covers(s *state, round *round, those set) bool {
	return those|m.excused(s, round) == firstOf(m.replicas)
}

// owing returns the coordinators that have yet to promise: those on the roster of the latest mark, or of any later entry heard.
func (m *model) owing(s *state, round *round) set {
	roster := s.entries[round.mark].roster
	for e := range s.written {
		if round.holds(e) && s.behind(round.mark, e) && !m.with(rosterFromMarks) {
			roster |= s.entries[e].roster
		}
	}
	return roster &^ round.promised
}

func (s *state) settle(r int, term uint8, floor ref) {
	s.replicas[r] = replica{role: follower, term: term, log: s.replicas[r].log, floor: floor, forgot: s.replicas[r].forgot}
	s.noteCaughtUp(r)
}

func (m *model) closeRound(s *state, r int, next visit) {
	round := &s.replicas[r].round
	for _, view := range s.views(round.best) {
		if round.heard&^only(r)&s.entries[view].learners == 0 { // A round that ignores a learner is one that has not heard it.
			m.closeRoundIn(s, r, view, next)
		}
	}
}

func (m *model) closeRoundIn(s *state, r int, view ref, next visit) {
	round := &s.replicas[r].round
	voters := m.votersAt(s, view)
	settle := func(text string, term uint8, floor ref) {
		t := *s
		t.settle(r, term, floor)
		next(step{text: text, r: r, s: round.heard, e: floor}, &t)
	}
	counted := round.heard
	if m.asksTwice() {
		counted &= round.earlier
	}
	switch {
	case m.with(trustOwnDisk):
		settle("{r} trusts its disk", s.replicas[r].term, 0)
	case round.led && s.entries[round.leaders].term == round.term && int(round.trusted) >= voters.majority():
		settle("{r} closes its round on a leader and a majority, with the floor {e}", round.term, round.leaders)
	case m.covers(s, round, counted|s.entries[view].learners):
		settle("{r} closes its round on {s}, with the floor {e}", round.term, round.best)
	case !voters.has(r) || m.mayHaveChangedTwice(s, round, view):
	case counted.size() >= voters.majority() && m.with(leaderAdmits):
		m.closeOnPromises(s, r, next)
	case counted.size() >= m.majority() && m.with(marks) && m.owing(s, round) == 0 && !s.behind(round.best, round.mark):
		settle("{r} closes its round on {s} and the marks, with the floor {e}", max(round.term, round.ticket), round.best)
	}
}
