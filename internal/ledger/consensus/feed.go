package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// Raft does not know of feeding. The leader takes the entries out of an append, and sends the rest to the feeder as
// an order. The feeder puts its own copies back and passes the append on. Two logs that share an entry share all
// before it, so if the feeder has the order's last entry, the follower gets just what the leader composed. If not, the
// append is lost, as any message may be. The follower answers the leader directly.

// ordersPerTick is about how many orders a fed follower gets in a tick, however many entries there are. Few are enough,
// because no save waits for a fed follower while the nearest majority works. Each order wakes three replicas, and makes the
// follower sync its log.
const ordersPerTick = 3

// orderBytes is the most that orders are joined into. The follower hears its leader on another link meanwhile.
const orderBytes = 256 << 10

// A feeder's answers to the leader share its link with what it feeds, so catching up must take only what saves leave.
// In each tick a follower is fed as much as is new, and an allowance more. While it is behind, the allowance grows by
// faster in each tick, and shrinks by slower if the way to its feeder has a queue.
const (
	faster, slower = 1.12, 0.85
	// The allowance is at least leastCatchUp, and a part of the new entries.
	leastCatchUp, leastCatchUpPart = 1 << 10, 8
	// It is at most catchUpBytes, or idleBytes while no entries are added.
	catchUpBytes, idleBytes = 512 << 10, 4 << 20
)

// An order stands for an append to a fed follower.
type order struct {
	last  fingerprint // of its last entry, or zero if it has none
	token uint64      // the one that the follower has given the leader

	// The rest is not sent.
	append       *raftpb.Message // without its entries
	count, bytes int
	due          bool
}

// holdForFeeder turns an append into an order, or adds it to the order that is waiting.
func (n *Node) holdForFeeder(p *peer, m *raftpb.Message) {
	entries, bytes := m.GetEntries(), dataBytes(m.GetEntries())
	var o *order
	if count := len(p.route.orders); count > 0 {
		o = p.route.orders[count-1]
	}
	if o == nil || o.last.Position != (entry.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) ||
		o.append.GetTerm() != m.GetTerm() || o.token != p.got || o.bytes+bytes > min(max(n.lastTicksBytes, maxMessageBytes), orderBytes) {
		if o != nil && m.GetIndex() < max(o.last.Index, o.append.GetIndex()) { // Raft has gone back, and sends those again.
			p.route.orders = nil
		}
		o = &order{token: p.got, append: withEntries(m, nil)}
		p.route.orders = append(p.route.orders, o)
	}
	if len(entries) > 0 {
		o.last = fingerprintOf(entries[len(entries)-1])
	}
	o.append.Commit, o.count, o.bytes = m.Commit, o.count+len(entries), o.bytes+bytes
	// An order for new entries may wait to be joined by later ones. An order for a follower that is behind is sent at once,
	// since the follower is waiting for it.
	o.due = o.due || o.count == len(entries) && m.GetIndex() < n.commit || o.count*ordersPerTick >= n.lastTicksEntries || o.count == 0
}

// withEntries returns a copy of an append that has other entries.
func withEntries(m *raftpb.Message, entries []*raftpb.Entry) *raftpb.Message {
	return &raftpb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term, LogTerm: m.LogTerm, Index: m.Index, Commit: m.Commit, Entries: entries}
}

// sendOrders sends the orders that are due. Call it after sending the appends that give the feeders those entries. Only the
// last of a follower's orders may be held back for more entries.
func (n *Node) sendOrders(evenIfNotDue bool) {
	for _, replica := range n.membership.Replicas {
		p := n.peer(replica.Name)
		if !n.feeds(p) || n.ticks >= p.silentAt { // They would wait on the way to a silent follower, and then all arrive at once.
			p.route.orders = nil // Raft finds that they were lost
		}
		for r := &p.route; len(r.orders) > 0 && r.credit > 0 && (len(r.orders) > 1 || r.orders[0].due || evenIfNotDue); r.orders = r.orders[1:] {
			o := r.orders[0]
			r.credit -= o.bytes
			n.send(r.feeder, Message{kind: kindOrder, token: r.feeder.got, raft: o.append, order: order{last: o.last, token: o.token}})
		}
	}
}

// creditFed is called with new entries. It lets each fed follower be sent that much more.
func (n *Node) creditFed(entries []*raftpb.Entry) {
	bytes := dataBytes(entries)
	n.ticksBytes += bytes
	for _, p := range n.peers {
		p.route.credit += bytes
	}
}

func dataBytes(entries []*raftpb.Entry) (bytes int) {
	for _, e := range entries {
		bytes += len(e.GetData())
	}
	return bytes
}

func (n *Node) tickFeeding() {
	n.sendOrders(true)
	n.lastTicksEntries, n.indexAtTick = int(n.last.Index-min(max(n.indexAtTick, n.ledFrom), n.last.Index)), n.last.Index
	n.lastTicksBytes, n.ticksBytes = n.ticksBytes, 0
	least, most := max(n.lastTicksBytes/leastCatchUpPart, leastCatchUp), catchUpBytes
	if n.lastTicksEntries == 0 {
		most = idleBytes
	}
	for _, p := range n.peers {
		r, change := &p.route, slower
		if len(r.orders) > 0 && (n.cfg.Congested == nil || !n.cfg.Congested(r.feeder.name)) {
			change = faster
		}
		r.allowance = min(max(int(change*float64(r.allowance)), least), most)
		r.credit = min(r.credit, 0) + r.allowance
	}
	n.chooseFeeders()
	n.watchFed()
}

// hearOrder passes on the leader's append, if this replica has its entries. It need not have written them.
func (n *Node) hearOrder(leader *peer, m Message) {
	to := n.member(m.raft.GetTo())
	if !n.inSession(leader, m) || to == nil || m.raft.GetFrom() != entry.RaftID(leader.name) {
		return
	}
	entries := n.entries(m.raft.GetIndex()+1, m.order.last.Index+1)
	if m.order.last.Index == 0 || len(entries) > 0 && fingerprintOf(entries[len(entries)-1]) == m.order.last {
		n.send(to, Message{kind: kindFed, token: m.order.token, raft: withEntries(m.raft, entries)})
	}
}

// hearFed takes an append that has come through a feeder. One that arrives after its leader has been given up
// is dropped, or it would hold up the election.
func (n *Node) hearFed(m Message) {
	if leader := n.peers[n.leader]; leader != nil && m.raft.GetType() == raftpb.MsgApp {
		n.receiveRaft(leader, m)
	}
}

// unwritten is the end of the log that may not be on disk yet.
type unwritten struct {
	entries []*raftpb.Entry
	// rewrites counts the writes that have replaced entries. Until the last of them is done, the disk may show an earlier log.
	rewrites int
	// cuts has the first index of each of those that is not done, in order.
	cuts []uint64
}

// add notes a write's entries, which follow or replace a log that ends at the given index.
func (u *unwritten) add(entries []*raftpb.Entry, end uint64) {
	if first := entries[0].GetIndex(); first <= end {
		u.rewrites++
		u.cuts = append(u.cuts, first)
		u.entries = slices.DeleteFunc(u.entries, func(e *raftpb.Entry) bool { return e.GetIndex() >= first })
	}
	u.entries = append(u.entries, entries...)
}

func (u *unwritten) done(r Receipt) {
	u.cuts = u.cuts[max(0, len(u.cuts)-(u.rewrites-r.rewrites)):]
	if r.rewrites == u.rewrites {
		u.entries = slices.DeleteFunc(u.entries, func(e *raftpb.Entry) bool { return e.GetIndex() <= r.last.Index })
	}
}

// entries returns the log from lo to before hi, written or not, or nil if it cannot give them all.
func (n *Node) entries(lo, hi uint64) (entries []*raftpb.Entry) {
	if lo >= hi || hi > n.last.Index+1 {
		return nil
	}
	firstUnwritten := n.last.Index + 1 - uint64(len(n.unwritten.entries))
	for lo < min(hi, firstUnwritten) {
		written, err := n.cfg.Log.Entries(lo, min(hi, firstUnwritten), maxApplyBytes)
		if err != nil {
			return nil
		}
		entries, lo = append(entries, written...), lo+uint64(len(written))
	}
	if lo < hi {
		entries = append(entries, n.unwritten.entries[lo-firstUnwritten:hi-firstUnwritten]...)
	}
	return entries
}
