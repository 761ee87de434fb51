package main

// forcedTerm begins the history of a force. No ticket of a search reaches it.
const forcedTerm = 8 << countBits

// force begins a new history on a majority, once in a search. The operator is lucky, and that majority has all that was
// committed. So any harm is from what the old history does afterwards.
func (m *model) force(s *state, r int, next visit) {
	if !m.forces || s.forced || s.replicas[r].role != starting {
		return
	}
	for peers := m.present(); peers != 0; peers = (peers - 1) & m.present() {
		if !peers.has(r) || peers.size() != m.majority() || peers&m.forgetful(s) != 0 {
			continue
		}
		t := *s
		t.forced = true
		for p := range m.replicas {
			if peers.has(p) {
				t.follow(p, forcedTerm)
				t.replicas[p].round = round{}
			} else if t.replicas[p].role == leader { // A force is refused beside a leader.
				t.follow(p, t.replicas[p].term)
			}
		}
		next(step{spends: true, text: "{s} are forced", r: r, s: peers}, &t)
	}
}

// beginHistory gives the first entry after a force a new roster, of all that have ever served.
func (m *model) beginHistory(s *state, e ref) {
	first := &s.entries[e]
	if first.term < forcedTerm || s.entries[first.parent].term >= forcedTerm {
		return
	}
	first.roster = first.listed() | s.entries[0].roster
	first.joining = 0
	if m.with(notice) {
		s.coordinators[0].ticket = forcedTerm
	}
}

func (s *state) forceIsUnserved() bool {
	for _, e := range s.entries[:s.written] {
		if e.returned && e.term >= forcedTerm {
			return false
		}
	}
	return s.forced
}
