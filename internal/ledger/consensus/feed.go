package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// Raft does not know of feeding. The leader gives a feeder a standing order to stream the log to a follower, which answers the
// leader directly. Two logs that share an entry share all before it. So a feeder passes on its log up to the last entry that it
// has compared with the leader's, and the follower gets only appends that the leader could have composed.

const (
	// An order tells the feeder what has been acknowledged. It is sent in each tick while the window could fill, and once the
	// follower has all. Otherwise it is sent every renewTicks, and it lapses after lapseTicks.
	renewTicks, lapseTicks = 10, 60
)

// An order says how a follower is to be sent the leader's log.
type order struct {
	// serial grows whenever the stream is to begin again, after match.
	serial uint64
	match  uint64 // the follower has acknowledged all up to it
	token  uint64 // the one that the follower has given the leader
	haste  haste
	last   fingerprint // of the leader's log
}

// haste is how soon a follower is to get entries.
type haste byte

const (
	stopped  haste = iota
	held           // It is silent, and entries would wait on the way. Or its catching up pauses.
	yielding       // As spare, but saves are late, so catching up is to slow down.
	spare          // No save waits for it. It gets entries in batches, and old ones with what saves leave.
	prompt
	hastes
)

// A source is the leader's log, as far as this node is known to have it. Its streams end with it.
type source struct {
	leader  *peer  // nil if this node leads
	session uint64 // the token that the leader was given
	term    uint64
	// It has the leader's log up to last, and the leader has told it of commit.
	last, commit uint64
	serial       uint64 // of the latest stream that this node has ordered as the leader
}

// replicate sends what the streams have become free to send. A leader first gives them their orders.
func (n *Node) replicate() {
	if n.role == raft.StateLeader {
		n.follow(nil)
		n.source.last, n.source.commit = n.last.Index, n.toldCommit(n.commit)
		n.readMatches()
		for _, replica := range n.membership.Replicas {
			if replica.Name != n.cfg.Name {
				n.direct(n.peer(replica.Name))
			}
		}
	}
	n.flow(false)
}

// follow makes the log of the present term's leader the source.
func (n *Node) follow(leader *peer) {
	next := source{leader: leader, term: n.state.Term}
	if leader != nil {
		next.session = leader.gave
	}
	if s := n.source; s.leader != next.leader || s.term != next.term || s.session != next.session {
		n.source = next
		for _, p := range n.peers {
			p.stream = nil
		}
	}
}

// sourceLeads reports whether the source is still that of this node's leader.
func (n *Node) sourceLeads() bool {
	s := n.source
	if s.leader == nil {
		return s.term == n.state.Term && n.role == raft.StateLeader
	}
	return s.term == n.state.Term && s.session == s.leader.gave && n.peers[n.leader] == s.leader && !n.installing
}

// direct gives the order for a follower to its feeder, or to this node's own stream.
func (n *Node) direct(p *peer) {
	r := &p.route
	o := order{serial: r.order.serial, match: max(r.match, r.reported), token: p.got, haste: n.hasteOf(p)}
	var sender *peer
	if n.feeds(p) {
		sender = r.feeder
	}
	running := r.order.haste != stopped && r.orderedIn == n.state.Term
	if running && (sender != r.sender || o.token != r.order.token || o.haste == stopped) {
		n.give(r.sender, p, order{serial: o.serial + 1})
		running = false
	}
	switch {
	case o.haste == stopped:
		r.order.haste = stopped
		return
	case !running:
		n.source.serial += 2 // The one between stops the last.
		o.serial = n.source.serial
	case sender == nil || o.haste != r.order.haste || n.ticks >= r.orderedAt+renewTicks:
	case n.ticks == r.orderedAt || r.order.match >= n.last.Index || r.match < n.last.Index && !n.heavy() && !n.lags(p):
		return
	}
	r.order, r.sender, r.orderedIn, r.orderedAt = o, sender, n.state.Term, n.ticks
	n.give(sender, p, o)
}

func (n *Node) hasteOf(p *peer) haste {
	switch {
	case !p.route.matched && !n.presumes(p) || !n.maySend(p):
		return stopped
	case p.route.needed || n.opening() || n.presumes(p):
		return prompt
	case n.ticks >= p.silentAt:
		return held
	case n.commit == n.ago(lagTicks).commit: // Saves that have stopped may be waiting for this very follower.
	case n.pauses(p):
		return held
	case n.sharesSlowHop(p):
		return yielding
	}
	return spare
}

func (n *Node) give(feeder, to *peer, o order) {
	if feeder == nil {
		n.obey(to, o)
	} else if n.maySend(feeder) {
		o.last = n.fingerprintAt(n.last.Index)
		header := &raftpb.Message{To: new(entry.RaftID(to.name)), Term: new(n.state.Term), Commit: new(n.source.commit)}
		n.send(feeder, Message{kind: kindOrder, token: feeder.got, raft: header, order: o})
	}
}

func (n *Node) hearOrder(leader *peer, m Message) {
	to := n.member(m.raft.GetTo())
	if n.inSession(leader, m) && to != nil && n.compare(leader, m.raft, m.order.last) {
		n.obey(to, m.order)
	}
}

// noteLeadersEntries follows a message that Raft has been given.
func (n *Node) noteLeadersEntries(from *peer, m *raftpb.Message) {
	if entries := m.GetEntries(); len(entries) > 0 {
		n.drain()
		n.compare(from, m, fingerprintOf(entries[len(entries)-1]))
	}
}

// compare extends the source to an entry that a message's sender has, if this log has it too. It need not have been written.
// It reports whether the sender is this node's leader.
func (n *Node) compare(from *peer, m *raftpb.Message, theirs fingerprint) bool {
	if m.GetTerm() != n.state.Term || n.peers[n.leader] != from {
		return false
	}
	n.follow(from)
	s := &n.source
	if s.commit = max(s.commit, m.GetCommit()); theirs.Index > s.last && n.fingerprintAt(theirs.Index) == theirs {
		s.last = theirs.Index
	}
	return true
}

// fingerprintAt returns that of an entry, written or not, or zero if the log cannot give it.
func (n *Node) fingerprintAt(index uint64) fingerprint {
	if entries := n.entries(index, index+1); len(entries) > 0 {
		return fingerprintOf(entries[0])
	}
	return fingerprint{}
}

// hearOrderOnce passes on one append of an earlier release's leader, if this replica has its entries.
func (n *Node) hearOrderOnce(leader *peer, m Message) {
	to := n.member(m.raft.GetTo())
	if !n.inSession(leader, m) || to == nil || m.raft.GetFrom() != entry.RaftID(leader.name) {
		return
	}
	m.raft.Entries = n.entries(m.raft.GetIndex()+1, m.order.last.Index+1)
	if entries := m.raft.GetEntries(); m.order.last.Index == 0 || len(entries) > 0 && fingerprintOf(entries[len(entries)-1]) == m.order.last {
		n.send(to, Message{kind: kindFed, token: m.order.token, raft: m.raft})
	}
}

// hearFed takes an append that has come through a feeder. It is no sign that the leader lives, since an order outlasts its leader.
// One that arrives after the leader has been given up is dropped. Either would hold up the election.
func (n *Node) hearFed(m Message) {
	if leader := n.peers[n.leader]; leader != nil && m.raft.GetType() == raftpb.MsgApp {
		n.receiveRaft(leader, m)
	}
}
