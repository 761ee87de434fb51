package main

// uncounted returns the replicas that a log keeps out of quorums: each from its entry's writing until its return is committed.
func (s *state) uncounted(log ref) set {
	out := s.entries[log].out
	for !s.entries[log].committed {
		log = s.entries[log].parent
		out |= s.entries[log].out
	}
	return out
}

func (m *model) mayWrite(s *state) bool { return int(s.written) <= m.entries }

func (m *model) write(s *state, r int, out, roster set) ref {
	l, e := &s.replicas[r], s.written
	s.entries[e] = entry{parent: l.log, term: l.term, index: s.entries[l.log].index + 1, out: out, roster: roster, acks: only(r)}
	s.entries[e].joining, s.entries[e].ticket = s.entries[l.log].joining, s.entries[l.log].ticket
	s.entries[e].learners = s.entries[l.log].learners
	s.entries[e].fenced = m.with(fence) && s.knowing().has(r)
	m.beginHistory(s, e)
	s.written++
	l.log = e
	return e
}

// follow ends any lead of the replica, with the acknowledgements that it had counted.
func (s *state) follow(r int, term uint8) {
	if s.replicas[r].role == leader {
		s.dropAcks(r, ^set(0))
	}
	s.replicas[r].role = follower
	s.replicas[r].term = term
}

func (s *state) dropAcks(l int, of set) {
	for e := range s.written {
		if s.entries[e].term == s.replicas[l].term {
			s.entries[e].acks &^= of
		}
	}
}

func (s *state) noteCaughtUp(r int) {
	if f := &s.replicas[r]; !s.behind(f.log, f.floor) {
		f.floor = 0
		f.forgot = false
	}
}

// campaign is one step, since the recount proves a moment at which all the voters knew the term.
func (m *model) campaign(s *state, r int, next visit) {
	for _, view := range s.views(s.replicas[r].log) {
		m.campaignIn(s, r, view, next)
	}
}

func (m *model) campaignIn(s *state, r int, view ref, next visit) {
	log := s.replicas[r].log
	var willing set
	for v, voter := range s.replicas[:m.replicas+1] {
		if voter.role != starting && !s.behind(log, voter.log) && !s.behind(log, voter.floor) {
			willing |= only(v)
		}
	}
	willing &= m.running(s) &^ s.entries[view].learners
	if !m.with(outStillVotes) {
		willing &^= s.uncounted(log)
	}
	for voters := willing; voters != 0 && m.mayWrite(s); voters = (voters - 1) & willing {
		if !voters.has(r) || voters.size() != m.votersAt(s, view).majority() || m.refuse(s, voters) {
			continue
		}
		t := *s
		var term uint8
		for v := range m.replicas + 1 {
			if voters.has(v) {
				term = max(term, s.replicas[v].term+1)
			}
		}
		for v := range m.replicas + 1 {
			if voters.has(v) {
				t.follow(v, term)
			}
		}
		m.passOn(&t, voters)
		t.replicas[r].role = leader
		e := m.write(&t, r, s.entries[log].out, s.entries[log].roster)
		next(step{spends: true, text: "{r} is elected by {s}, and writes {e}", r: r, s: voters, e: e}, &t)
	}
}

func (m *model) propose(s *state, r int, next visit) {
	if !m.mayWrite(s) {
		return
	}
	if m.members {
		m.proposeMembers(s, r, next)
	}
	last := s.entries[s.replicas[r].log]
	write := func(out, roster set) {
		t := *s
		e := m.write(&t, r, out, roster)
		next(step{spends: true, text: "{r} writes {e}", r: r, e: e}, &t)
	}
	if write(last.out, last.roster); m.with(leaderAdmits) {
		m.proposeRosters(s, r, next)
		return
	}
	for p := range m.replicas {
		if out := last.out ^ only(p); m.with(replicasOut) && p != r && out.size() < m.majority() {
			write(out, last.roster)
		}
	}
	for c := range m.coordinators {
		if roster := last.roster ^ only(c); m.with(rosterChanges) && roster != 0 {
			write(last.out, roster)
		}
	}
}

// replicate gives a follower the leader's log up to any entry of the leader's term.
func (m *model) replicate(s *state, l int, next visit) {
	term := s.replicas[l].term
	for f, to := range s.replicas[:m.replicas+1] {
		if f == l || !m.running(s).has(f) || to.role == starting || to.term > term || m.refuse(s, only(l)|only(f)) {
			continue
		}
		for upTo := s.replicas[l].log; s.entries[upTo].term == term; upTo = s.entries[upTo].parent {
			t := *s
			if s.entries[upTo].fenced || s.copied&(only(l)|only(f)) != 0 {
				m.passOn(&t, only(l)|only(f))
			}
			t.follow(f, term)
			if !s.holds(to.log, upTo) {
				t.replicas[f].log = upTo
			}
			t.noteCaughtUp(f)
			m.acknowledge(&t, l, f, upTo)
			for e := upTo; t.entries[e].joining != 0; e = t.entries[e].parent {
				t.entries[e].heldByAll = t.entries[e].heldByAll || m.allFollow(&t, e)
			}
			next(step{text: "{p} takes {e} from {r}", r: l, p: f, e: upTo}, &t)
			if upTo == 0 {
				break
			}
		}
	}
}

func (m *model) acknowledge(s *state, l, f int, upTo ref) {
	view := s.lastCommitted(s.replicas[l].log)
	uncounted := s.uncounted(s.replicas[l].log) | s.entries[view].learners
	for at := upTo; (!s.entries[at].committed || m.with(acksOfAnyTime) && s.entries[at].joining != 0) && s.entries[at].term == s.replicas[l].term; at = s.entries[at].parent {
		e := &s.entries[at]
		e.acks |= only(f)
		if !e.committed && (e.acks&^uncounted).size() >= m.votersAt(s, view).majority() {
			if e.joining == 0 || !m.with(acksOfAnyTime) {
				e.acks = 0
			}
			e.committed = true
			e.returned = m.coordinators == 0 // With none in the model, all that is committed counts as returned.
		}
	}
}

func (m *model) restart(s *state, r int) {
	for p := range m.replicas {
		switch round := &s.replicas[p].round; {
		case !m.asksTwice() || m.with(twiceOfAnyRun):
		case round.heard.has(r):
			round.ended |= only(r)
		default:
			round.earlier &^= only(r)
		}
	}
	old := s.replicas[r]
	s.follow(r, old.term)
	s.replicas[r] = replica{role: starting, term: old.term, log: old.log, forgot: old.forgot}
}

func (m *model) forgetful(s *state) set {
	all := s.copied
	for p := range m.replicas {
		if s.replicas[p].forgot {
			all |= only(p)
		}
	}
	return all
}

// crash restarts a replica on its own disk, or on any older one. No note survives that: the whole machine is put back.
// The fault bound is that only a minority have forgotten at any one time.
func (m *model) crash(s *state, r int, next visit) {
	if int(s.restarts) >= m.restarts {
		return
	}
	whole := *s
	whole.restarts++
	m.restart(&whole, r)
	next(step{spends: true, text: "{r} restarts", r: r}, &whole)

	forgetful := m.forgetful(s) | only(r)
	for log := range s.written {
		if forgetful.size() >= m.votersAt(s, 0).majority() || s.behind(s.replicas[r].log, log) || !m.unserved && s.forceIsUnserved() {
			continue
		}
		t := whole
		t.told &^= only(r)
		t.replicas[r] = replica{role: starting, term: s.entries[log].term, log: log, forgot: true}
		next(step{spends: true, text: "{r} is put back to {e}", r: r, e: log}, &t)
	}
}
