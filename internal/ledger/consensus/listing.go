package consensus

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"regioncheck/internal/ledger/entry"
)

const (
	// A coordinator checks in every 4 ticks, and is present for presentTicks after that.
	presentTicks = 12
	// It is taken off the list after awayTicks of silence, or urgentTicks while a voter is absent too.
	awayTicks, urgentTicks = 400, 80
	// leastListed stay, however silent. One that returns beside an absent voter needs one of them to vouch for it.
	leastListed = 2
)

// listing follows the log's list of coordinators, and keeps it up to date while this node leads.
//
// Taking a coordinator off is always safe: a log that holds that entry holds all that it returned. Putting one on takes two
// entries. It first joins, and serves only once no recovery can miss that: a serving coordinator has kept a mark
// past the entry, or every voter has held it at one moment.
type listing struct {
	applied entry.Coordinators
	pending []entry.Coordinators // in the log after that
	// hungUp names the nodes whose connections have all closed, and that have not been heard since.
	hungUp map[string]bool

	// The rest is of the lead in this term.
	term     uint64
	checkIns map[string]checkIn
	// attendedFrom is the last tick at which no serving coordinator was present. Until then the silence may have been the leader's fault.
	attendedFrom int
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

// named returns every coordinator that may have returned the end of this log, or nobody if the log does not say.
func (l *listing) named() []string {
	if !l.applied.Exists() {
		return nil
	}
	names := l.applied.Names()
	for _, list := range l.pending {
		names = append(names, list.Names()...)
	}
	return names
}

// SetConnected says that a node has made its first connection to this replica, or has closed its last.
func (n *Node) SetConnected(name string, connected bool) { n.listing.hungUp[name] = !connected }

// HearCheckIn takes a coordinator's sign of life.
func (n *Node) HearCheckIn(c entry.CheckIn) error {
	if !n.leadsListing() {
		return ErrNotLeader
	}
	n.listing.checkIns[c.Name] = checkIn{c, n.ticks}
	delete(n.listing.hungUp, c.Name)
	return nil
}

// leadsListing reports whether this node leads. If so, it forgets what it heard in earlier terms.
func (n *Node) leadsListing() bool {
	if l := &n.listing; n.role == raft.StateLeader && l.term != n.state.Term {
		l.term, l.checkIns, l.attendedFrom = n.state.Term, map[string]checkIn{}, n.ticks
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
	if l.applied.Exists() {
		n.admit(&next)
		n.dropSilent(&next, enrolled)
	} else { // No recovery goes by a log with no list, so the first needs nobody to vouch.
		for _, name := range enrolled {
			next.Members = append(next.Members, entry.Listed{Name: name, Since: next.At})
		}
	}
	if !slices.Equal(next.Members, l.applied.Members) {
		_, _ = n.Propose(next.Command(timeMs, n.fresh()).Append(nil)) // tried again at the next call
	}
}

func (n *Node) present(name string) bool {
	c, heard := n.listing.checkIns[name]
	return heard && n.ticks-c.tick < presentTicks
}

func (n *Node) admit(next *entry.Coordinators) {
	for i, m := range next.Members {
		if !m.Joining {
			continue
		}
		if voucher, vouched := n.markedPast(m.Since); vouched || m.Since.Index <= n.listing.heldByAll || n.cfg.skipVouching {
			next.Members[i] = entry.Listed{Name: m.Name, Since: next.At}
			next.Ticket = max(next.Ticket, voucher.Ticket)
		}
	}
	names := next.Names()
	for _, name := range slices.Sorted(maps.Keys(n.listing.checkIns)) {
		if n.present(name) && !slices.Contains(names, name) {
			next.Members = append(next.Members, entry.Listed{Name: name, Joining: true, Since: next.At})
		}
	}
}

// markedPast finds a serving coordinator that has kept a mark at or past an entry. No recovery can then overlook that entry.
func (n *Node) markedPast(at entry.Position) (checkIn, bool) {
	for _, m := range n.listing.applied.Members {
		if c, heard := n.listing.checkIns[m.Name]; heard && !m.Joining && c.Kept.History() == n.last.History() && !c.Kept.Behind(at) {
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

func (n *Node) dropSilent(next *entry.Coordinators, enrolled []string) {
	l := &n.listing
	serving := slices.DeleteFunc(slices.Clone(next.Members), func(m entry.Listed) bool { return m.Joining })
	if !slices.ContainsFunc(serving, func(m entry.Listed) bool { return n.present(m.Name) }) {
		l.attendedFrom = n.ticks
		return
	}
	urgent := len(n.Behind()) > 0 || slices.ContainsFunc(n.membership.Voters(), func(name string) bool { return l.hungUp[name] && name != n.cfg.Name })
	left := len(serving)
	longestSilent := func(a, b entry.Listed) int { return cmp.Compare(l.checkIns[a.Name].tick, l.checkIns[b.Name].tick) }
	for _, m := range slices.SortedStableFunc(slices.Values(next.Members), longestSilent) {
		silence := n.ticks - max(l.checkIns[m.Name].tick, l.attendedFrom)
		away := silence >= awayTicks || urgent && (silence >= urgentTicks || l.hungUp[m.Name])
		if n.present(m.Name) || !away || !m.Joining && left <= leastListed && slices.Contains(enrolled, m.Name) {
			continue
		}
		next.Members = slices.DeleteFunc(next.Members, func(other entry.Listed) bool { return other == m })
		if !m.Joining {
			left--
		}
	}
}

// mayChangeMembers keeps a recovery from overlooking two changes in a row, after which majorities need not overlap.
func (n *Node) mayChangeMembers() bool {
	if !n.leadsListing() {
		return false
	}
	_, marked := n.markedPast(n.membership.At)
	return marked || !n.listing.latest().Exists()
}
