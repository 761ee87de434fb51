package main

// A replica's disk can be copied while it runs. The copy then starts in that replica's place, and the earlier run goes on in
// a further place, the original's. The two have one name, so no quorum counts both. A search has at most one such copy.

func (m *model) original() int { return m.replicas }

// running returns the places in which a run takes part.
func (m *model) running(s *state) set {
	if s.copied != 0 {
		return m.present() | only(m.original())
	}
	return m.present()
}

// copyDisk counts as a lost disk for good, since the original may go on to acknowledge what the copy lacks.
func (m *model) copyDisk(s *state, r int, next visit) {
	if !m.twins || s.copied != 0 || s.replicas[r].role == starting || (m.forgetful(s)|only(r)).size() >= m.majority() {
		return
	}
	t := *s
	t.copied = only(r)
	t.replicas[m.original()] = s.replicas[r]
	t.replicas[r] = replica{role: starting, term: s.replicas[r].term, log: s.replicas[r].log}
	for e := range t.written {
		if t.entries[e].acks.has(r) {
			t.entries[e].acks ^= only(r) | only(m.original())
		}
	}
	next(step{spends: true, text: "{r} runs twice", r: r}, &t)
}

// knowing returns the runs that refuse the original, since they know the copy's generation.
func (s *state) knowing() set { return s.told | s.copied }

// refuse reports whether some of those runs would not work with the others.
func (m *model) refuse(s *state, runs set) bool {
	return runs.has(m.original()) && runs&s.knowing() != 0
}

// passOn has the runs compare generations, as any message but Raft's own does.
func (m *model) passOn(s *state, runs set) {
	for p := range m.replicas {
		if runs.has(p) && runs&s.knowing() != 0 {
			m.tell(s, p)
		}
	}
}

func (m *model) tell(s *state, p int) {
	s.told |= only(p)
	if s.replicas[p].role == leader {
		s.dropAcks(p, only(m.original()))
	}
}

// showFence is part of every promise.
func (m *model) showFence(s *state, c, r int) {
	if s.coordinators[c].fenced {
		m.tell(s, r)
	}
}

// hearOfCopy stands for a greeting, or for a coordinator's check-in with its fence.
func (m *model) hearOfCopy(s *state, p int, next visit) {
	if s.copied != 0 && !s.knowing().has(p) {
		t := *s
		m.tell(&t, p)
		next(step{text: "{p} hears of the copy", p: p}, &t)
	}
}

// passesFence reports whether a coordinator takes an entry. The first after a promise or a start must have been written by
// a leader that knew its fence. Later ones need only come from a log that has its mark.
func (m *model) passesFence(s *state, c int, e ref) bool {
	co := &s.coordinators[c]
	return !co.fenced || s.holds(e, co.mark) && (co.mark >= co.barrier || s.entries[e].fenced)
}
