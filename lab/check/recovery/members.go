package main

// A leader may give one replica a vote, or take one away, while at least three are left. As in the product, a change counts once it
// is applied, and a replica with no vote copies the log.

const fewestVoters = 3

func (m *model) votersAt(s *state, e ref) set { return firstOf(m.replicas) &^ s.entries[e].learners }

func (s set) majority() int { return s.size()/2 + 1 }

// lastChange returns the entry of a log's last change of members, or 0.
func (s *state) lastChange(log ref) ref {
	for log > 0 && s.entries[log].learners == s.entries[s.entries[log].parent].learners {
		log = s.entries[log].parent
	}
	return log
}

// views returns the entries whose members a log's holder may go by. It need not have heard that its last change is committed.
func (s *state) views(log ref) []ref {
	change := s.lastChange(log)
	switch {
	case change == 0:
		return []ref{0}
	case s.lastCommitted(log) >= change:
		return []ref{s.entries[change].parent, change}
	}
	return []ref{s.entries[change].parent}
}

// proposeMembers waits until the last change is committed, and a coordinator has a mark at or past it.
func (m *model) proposeMembers(s *state, r int, next visit) {
	log := s.replicas[r].log
	change, committed := s.lastChange(log), s.lastCommitted(log)
	marked := m.with(changesUnmarked)
	for c, co := range s.coordinators[:m.coordinators] {
		marked = marked || s.entries[log].listed().has(c) && !s.behind(co.mark, change) && s.holds(log, co.mark)
	}
	if !marked || committed < change || s.entries[committed].term != s.replicas[r].term {
		return
	}
	for p := range m.replicas {
		if p == r || (m.votersAt(s, log)^only(p)).size() < fewestVoters {
			continue
		}
		t := *s
		e := m.write(&t, r, s.entries[log].out, s.entries[log].roster)
		t.entries[e].learners ^= only(p)
		next(step{spends: true, text: "{r} writes {e}, which gives or takes the vote of {p}", r: r, p: p, e: e}, &t)
	}
}

// mayHaveChangedTwice reports whether the promises show a change of members to be committed that the view lacks.
func (m *model) mayHaveChangedTwice(s *state, round *round, view ref) bool {
	change := s.lastChange(round.best)
	return view < change && !s.behind(round.mark, change) && !m.with(staleMembers)
}
