package main

// An outage is played phase by phase, from a healthy cluster that l1 leads. No disk is lost in it.
type outage struct {
	name     string
	replicas int
	// shared says that each coordinator is on a replica's machine, so that its note is no second witness.
	shared bool
	phases []phase
}

// A phase says who is away and who restarts as it begins. It lasts until a new verdict has been returned.
type phase struct {
	away, awayCoordinators       set
	restart, restartCoordinators set
	// lasts makes it go on until the log has also recorded who is away, where the design does that.
	lasts bool
	// untilPromise ends it at c1's first promise instead, if the design has promises.
	untilPromise bool
}

const (
	l1, c1 set = 1 << iota, 1 << iota
	l2, c2
	l3, c3
	l4, _
	l5, _
)

var outages = []outage{
	{"two down, a third restarts", 5, false, []phase{{away: l4 | l5, lasts: true}, {away: l4 | l5, restart: l3}}},
	{"a gray follower, the leader restarts", 3, false, []phase{{away: l3, lasts: true}, {away: l3, restart: l1}}},
	{"one of five down, two restart", 5, false, []phase{{away: l5, lasts: true}, {away: l5, restart: l1 | l2}}},
	{"a power cut, one of three stays off", 3, false, []phase{{}, {away: l3, restart: l1 | l2, restartCoordinators: c1 | c2 | c3}}},
	{"a power cut, one of five stays off", 5, false, []phase{{}, {away: l5, restart: l1 | l2 | l3 | l4, restartCoordinators: c1 | c2 | c3}}},
	{"a zone away, then restarts in turn", 5, false, []phase{
		{away: l2 | l5, awayCoordinators: c2, lasts: true},
		{away: l2 | l5, awayCoordinators: c2, restartCoordinators: c1},
		{away: l2 | l5, awayCoordinators: c2, restart: l1},
		{away: l2 | l5, awayCoordinators: c2, restart: l3},
	}},
	{"a cut moves from zone to zone", 3, false, []phase{{away: l3, awayCoordinators: c3, lasts: true}, {away: l1, awayCoordinators: c1}}},
	{"a round is given up half way", 3, false, []phase{
		{away: l3, awayCoordinators: c2 | c3, restart: l2, untilPromise: true},
		{awayCoordinators: c2 | c3},
	}},
	{"the whole roster dies", 3, false, []phase{{awayCoordinators: c3, lasts: true}, {awayCoordinators: c1 | c2}}},
	{"the same, beside a dead replica", 3, false, []phase{{away: l3, awayCoordinators: c3, lasts: true}, {away: l3, awayCoordinators: c1 | c2}}},
	{"shared machines: one dead, one reboots", 3, true, []phase{
		{away: l3, awayCoordinators: c3, lasts: true},
		{away: l3, awayCoordinators: c3, restart: l1, restartCoordinators: c1},
	}},
	{"a zone goes as a replica restarts", 3, false, []phase{{away: l3, awayCoordinators: c3, restart: l1}}},
}

// resumes reports whether the nodes that are present can get through every phase by themselves.
func (o outage) resumes(design rules) bool {
	m := model{rules: design, replicas: o.replicas, coordinators: maxCoordinators, atOnce: true}
	if o.shared {
		m.rules &^= trustNotes
	}
	at := m.healthy()
	for _, p := range o.phases {
		m.awayReplicas, m.awayCoordinators = p.away, p.awayCoordinators
		m.atOnce = !p.untilPromise
		m.tickets += p.restart.size()
		p.begin(&m, &at)
		reached := p.finish(m, at)
		if reached == nil {
			return false
		}
		at = *reached
	}
	return true
}

func (p phase) begin(m *model, s *state) {
	for i := range maxReplicas {
		if p.restart.has(i) {
			m.restart(s, i)
		}
		if p.restartCoordinators.has(i) {
			m.restartCoordinator(s, i)
		}
	}
}

// finish tries with one more entry at a time. Three are enough for an election, an admission and a verdict.
func (p phase) finish(m model, from state) *state {
	for more := range 3 {
		m.entries = int(from.written) + more
		x := search{model: &m, goal: func(s *state) bool { return p.over(&m, from.written, s) }}
		if r := x.run([]state{from}); r.found != nil {
			return r.found
		}
	}
	return nil
}

func (p phase) over(m *model, firstNew ref, s *state) bool {
	if p.untilPromise {
		return !m.with(marks) || s.replicas[1].round.promised.has(0)
	}
	last := s.written - 1
	e := s.entries[last]
	for c, co := range s.coordinators {
		if m.presentCoordinators().has(c) && (co.mark != last || co.restarted) {
			return false
		}
	}
	due := m.presentCoordinators()
	if m.with(keepEnrolled) {
		due |= s.entries[0].roster
	}
	recorded := (!m.with(replicasOut) || e.out == p.away) && (!m.with(rosterChanges) || e.roster == e.listed() && e.roster == due)
	return last >= firstNew && e.returned && (recorded || !p.lasts)
}
