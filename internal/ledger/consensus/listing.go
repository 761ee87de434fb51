package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"regioncheck/internal/ledger/entry"
)

// A coordinator checks in every 4 ticks, and is present for presentTicks after that.
const presentTicks = 12

// listing follows the log's list of coordinators, and keeps it up to date while this node leads.
//
// The list has a run of every enrolled coordinator, and any other that is present. Taking a run off is safe: a log that holds
// that entry holds all that it returned. A new run of a serving coordinator serves from its first entry, since a recovery that
// overlooks that entry waits for the earlier run. A new name takes two entries. It first joins, and serves only once no
// recovery can miss that: a serving coordinator has kept a mark past the entry, or every voter has held it at one moment.
type listing struct {
	applied entry.Coordinators
	pending []entry.Coordinators // in the log after that

	// The rest is of the lead in this term.
	term     uint64
	checkIns map[entry.Run]checkIn
	// Every voter has acknowledged the entry at acked. Once the same runs acknowledge the one at again, which
	// was written after that, there was a moment at which all held the first. Its index then moves to heldByAll.
	acked, again, heldByAll uint64
}

type checkIn struct {
	entry.CheckIn
	tick int
}

// Coordinators returns the list as of the entries handed out to apply. It is never changed in place.
func (n *Node) Coordinators() entry.Coordinators { return n.listing.applied }

func (l *listing) noteAppended(e *raftpb.Entry) {
	l.pending = slices.DeleteFunc(l.pending, func(list entry.Coordinators) bool { return list.At.Index >= e.GetIndex() })
	if list, ok := entry.CoordinatorsIn(e.GetData()); ok && e.GetType() == raftpb.EntryNormal {
		l.pending = append(l.pending, list)
	}
}

func (l *listing) noteApplied(at entry.Position) {
	if len(l.pending) > 0 && l.pending[0].At == at {
		l.applied, l.pending = l.pending[0], l.pending[1:]
	}
	if l.applied.At.History() != at.History() {
		l.applied = entry.Coordinators{}
	}
}

func (l *listing) latest() entry.Coordinators {
	if len(l.pending) > 0 {
		return l.pending[len(l.pending)-1]
	}
	return l.applied
}

// named returns every run that may have returned the end of this log, or none if the log does not say.
func (l *listing) named() []entry.Run {
	if !l.applied.Exists() {
		return nil
	}
	runs := l.applied.Runs()
	for _, list := range l.pending {
		runs = append(runs, list.Runs()...)
	}
	return runs
}

// HearCheckIn takes a coordinator's sign of life. If it returns nil, an entry that is proposed from now on may lower that one's barrier.
func (n *Node) HearCheckIn(c entry.CheckIn) error {
	if !n.leadsListing() {
		return ErrNotLeader
	}
	defer n.drain()
	if !n.takeFence(c.Fence) {
		return ErrNotLeader
	}
	n.listing.checkIns[c.Run()] = checkIn{c, n.ticks}
	return nil
}

// leadsListing reports whether this node leads. If so, it forgets what it heard in earlier terms.
func (n *Node) leadsListing() bool {
	if l := &n.listing; n.role == raft.StateLeader && l.term != n.state.Term {
		l.term, l.checkIns = n.state.Term, map[entry.Run]checkIn{}
		l.acked, l.again, l.heldByAll = 0, 0, 0
	}
	return n.role == raft.StateLeader
}

// KeepList has a leader propose the next list, if one is due. Enrolled names the coordinators in the catalog.
func (n *Node) KeepList(timeMs int64, enrolled []string) {
	l := &n.listing
	if !n.leadsListing() || len(l.checkIns) == 0 || len(l.pending) > 0 || n.applied < n.ledFrom {
		return
	}
	if slices.ContainsFunc(l.applied.Members, func(m entry.Listed) bool { return m.Joining }) {
		n.countHolders(timeMs)
	}
	next := entry.Coordinators{At: entry.Position{Term: n.state.Term, Index: n.last.Index + 1}, Members: slices.Clone(l.applied.Members), Ticket: l.applied.Ticket}
	maps.DeleteFunc(l.checkIns, func(_ entry.Run, c checkIn) bool { return n.ticks-c.tick >= presentTicks })
	n.admitJoining(&next)
	n.addRuns(&next, enrolled)
	n.dropEnded(&next, enrolled)
	if !slices.Equal(next.Members, l.applied.Members) {
		_, _ = n.Propose(next.Command(timeMs, n.fresh()).Append(nil)) // tried again at the next call
	}
}

func (n *Node) admitJoining(next *entry.Coordinators) {
	for i, m := range next.Members {
		if !m.Joining {
			continue
		}
		if voucher, vouched := n.markedPast(m.Since); vouched || m.Since.Index <= n.listing.heldByAll || n.cfg.skipVouching {
			next.Members[i] = entry.Listed{Name: m.Name, Number: m.Number, Since: next.At}
			next.Ticket = max(next.Ticket, voucher.Ticket)
		}
	}
}

// addRuns lists every run that is present. An enrolled coordinator that has none yet gets one with no number.
func (n *Node) addRuns(next *entry.Coordinators, enrolled []string) {
	add := func(name string, number uint64) {
		// No recovery goes by a log with no list, so the first needs nobody to vouch.
		serves := !n.listing.applied.Exists() || slices.ContainsFunc(next.Members, func(m entry.Listed) bool { return m.Name == name && !m.Joining })
		next.Members = append(next.Members, entry.Listed{Name: name, Number: number, Joining: !serves, Since: next.At})
	}
	for _, run := range slices.Sorted(maps.Keys(n.listing.checkIns)) {
		if c := n.listing.checkIns[run]; !slices.Contains(next.Runs(), run) {
			add(c.Name, c.Number)
		}
	}
	for _, name := range enrolled {
		if !slices.ContainsFunc(next.Members, func(m entry.Listed) bool { return m.Name == name }) {
			add(name, 0)
		}
	}
}

// dropEnded takes a silent run off the list, if another run of its coordinator is present, or that is no longer enrolled.
func (n *Node) dropEnded(next *entry.Coordinators, enrolled []string) {
	present := slices.Collect(maps.Keys(n.listing.checkIns))
	heardAll := n.ticks-n.ledAt >= presentTicks
	next.Members = slices.DeleteFunc(next.Members, func(m entry.Listed) bool {
		followed, removed := slices.Contains(namesOf(present), m.Name), heardAll && !slices.Contains(enrolled, m.Name)
		return !slices.Contains(present, m.Run()) && (followed || removed)
	})
}

// markedPast finds a serving coordinator that has kept a mark at or past an entry. No recovery can then overlook that entry.
func (n *Node) markedPast(at entry.Position) (checkIn, bool) {
	for _, m := range n.listing.applied.Members {
		if c, heard := n.listing.checkIns[m.Run()]; heard && !m.Joining && c.Kept.History() == n.last.History() && !c.Kept.Behind(at) {
			return c, true
		}
	}
	return checkIn{}, false
}

// countHolders takes two rounds, since a voter may lose an entry after it has acknowledged it, and before the next has it.
func (n *Node) countHolders(timeMs int64) {
	switch l := &n.listing; {
	case l.again == 0 && n.ackedByAll(l.applied.At.Index):
		at, _ := n.Propose(entry.Command{Kind: entry.KindSave, TimeMs: timeMs}.Append(nil)) // tried again at the next call
		l.acked, l.again = l.applied.At.Index, at.Index
	case l.again != 0 && n.ackedByAll(l.again):
		l.heldByAll, l.again = l.acked, 0
	}
}

func (n *Node) ackedByAll(index uint64) bool {
	all := true
	n.raft.WithProgress(func(_ uint64, _ raft.ProgressType, p tracker.Progress) {
		all = all && (p.IsLearner || p.Match >= index)
	})
	return all
}

// mayChangeMembers keeps a recovery from overlooking two changes in a row, after which majorities need not overlap.
func (n *Node) mayChangeMembers() bool {
	if !n.leadsListing() {
		return false
	}
	_, marked := n.markedPast(n.membership.At)
	return marked || !n.listing.latest().Exists()
}
