package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A peer is the session with another replica's current run. Runs are random
// and cannot be ordered, so each change of run gets a fresh token: whatever
// order messages come in, a token that was withdrawn is never good again.
type peer struct {
	name string
	run  uint64
	gave uint64 // the token that its Raft messages must show
	got  uint64 // the token that ours must show, or 0
	// askAt is the first tick at which it may be asked for a token again.
	askAt int
	// silentAt is the tick from which it counts as silent.
	silentAt int
	// graceTicks is SetGrace's.
	graceTicks int
	// whole says that by its last answer it had caught up since any start with an empty log.
	whole bool
	// spare says that by its last answer it is enrolled as a spare.
	spare bool
	// final is the last entry that it has said is committed.
	final fingerprint
	// end is the latest that this run of it has reported.
	end logEnd
	// foreign is set once it has been reported as belonging to another cluster.
	foreign bool
	// conflicts is set from a refusal, by either side, until its next answer.
	conflicts bool
	// While it conflicts, shutOut says that this log's history has replaced its own, and later that its log's is the later.
	shutOut, later bool
	// knows has the generations that it last listed.
	knows entry.Generations
	// uninformed says that those do not cover Node.mustKnow.
	uninformed bool
	// unanswered has the nonces of asks that wait for its generation to be noted.
	unanswered []uint64
	pace       pace
	route      route
	stream     *stream // or nil
	// followedAt is the tick at which it last answered a heartbeat of this replica's.
	followedAt int
	// holds is the last entry that it has acknowledged to this replica as a suspended leader.
	holds entry.Position
	// noted is the last commit that this run of it has said is on its disk, and askedToNote the last that it was asked for.
	noted, askedToNote entry.Position
}

func (n *Node) peer(name string) *peer {
	id := entry.RaftID(name)
	if n.peers[id] == nil {
		n.peers[id] = &peer{name: name}
	}
	return n.peers[id]
}

// fresh returns a random number other than 0.
func (n *Node) fresh() uint64 { return n.cfg.Rand.Uint64() | 1 }

// Receive takes a message from the named replica.
func (n *Node) Receive(from string, m Message) {
	p := n.peer(from)
	if from == n.cfg.Name || n.recovery.diverged || n.installing || !n.sameCluster(p, &m) {
		return
	}
	p.silentAt = n.ticks + greetTicks + 2
	switch {
	case m.kind == kindRaft:
		n.receiveRaft(p, m)
	case m.kind == kindOrder:
		n.hearOrder(p, m)
	case m.kind == kindOrderOnce:
		n.hearOrderOnce(p, m)
	case m.kind == kindFed:
		n.hearFed(m)
	case m.kind == kindNote || m.kind == kindNoted:
		n.hearNote(p, m)
	case !n.hearGenerations(p, m):
	case m.kind == kindStale:
		n.askForToken(p)
	case m.kind == kindRefuse && m.nonce != n.run: // it is of an earlier run's log
	case m.kind == kindRefuse || n.excludes(m.standing.final, m.view.History) || n.usedTermTwice(m.standing):
		n.refuse(p, m)
	case m.kind == kindAsk:
		n.meet(p, m)
		n.answer(p, m.nonce)
	case m.kind == kindAnswer:
		n.meet(p, m)
		p.got, p.whole, p.conflicts = m.token, !m.standing.lost() && !m.standing.damaged, false
		p.spare = m.standing.spare
		n.detector.noteAnswer(p.name, m.standing)
		if !n.suspended(p.name) {
			n.detector.noteVouched(m.view, m.standing.sees)
		}
		n.hearStanding(p, m)
		n.hearCanvass(p, m)
		n.hearRecount(p, m)
	case m.kind == kindFetch:
		n.hearFetch(p, m)
	case m.kind == kindCopy:
		n.hearCopy(p, m)
	}
	n.drain()
}

// sameCluster ties a log to one cluster, and keeps out others, such as the one
// that a restore replaced.
func (n *Node) sameCluster(p *peer, m *Message) bool {
	stands := !m.kind.replicates() && m.kind != kindStale
	switch {
	case m.cluster == 0 || m.cluster == n.state.Cluster:
		return true
	case stands && m.standing.last.Index == 0:
		// The sender has no log, so it may yet join. Its term must not bring another cluster's history in.
		m.view, m.standing.term, m.standing.settled, m.standing.doubt = entry.View{}, 0, false, 0
		return true
	case n.state.Cluster == 0 && n.last.Index > 0: // the state file was lost
		n.state.Cluster = m.cluster
		return true
	case n.last.Index == 0 && stands && n.gap == nil && !entry.HistoryOf(n.state.Term).Replaces(entry.HistoryOf(m.standing.term)) &&
		(n.state.Cluster == 0 || !n.known.After(m.view)):
		// An empty replica follows whoever has a log. What it was told before is void.
		if n.state.Cluster, n.recovery = m.cluster, (recovery{settled: n.cfg.skipRecovery}); !n.known.After(m.view) {
			n.known = m.view
		}
		n.beginRound()
		return true
	case n.last.Index == 0:
		return false
	}
	if !p.foreign {
		n.cfg.Logger.Error("ignoring a replica whose data folder belongs to another ledger", "peer", p.name)
	}
	p.foreign = true
	return false
}

// meet notes the sender's run, and stops counting what another run of it said.
func (n *Node) meet(p *peer, m Message) {
	// A later history is believed only from a replica that holds it, and that leads or has accepted
	// this log. It may be that of a force on a fast clock, which a later force has replaced.
	vouched := m.standing.final.History() == m.view.History && (m.standing.leader || m.kind == kindAnswer)
	if m.view.After(n.known) && (vouched || !m.view.History.Replaces(n.known.History)) && !n.gaveUp(m.view) {
		n.known = m.view
	}
	if p.final.Behind(m.standing.final.Position) {
		p.final = m.standing.final
	}
	if p.run != m.run {
		n.dropRun(p)
		p.run, p.gave, p.foreign = m.run, n.fresh(), false
	}
	if m.standing.term >= p.end.term {
		p.end = logEnd{m.standing.term, m.standing.last, n.ticks}
	}
	n.hearDoubt(m.standing.doubt)
}

// forgetProgress drops a follower's acknowledgements. Raft never lowers them,
// but it starts a new member from nothing. The phantom, which acknowledges
// nothing, holds its place meanwhile so that the quorum is never smaller.
func (n *Node) forgetProgress(name string) {
	replica, ok := n.membership.Replica(name)
	if !ok {
		return
	}
	n.changeRaft(addition(replica), phantom)
	n.changeRaft(raftpb.ConfChangeRemoveNode, entry.RaftID(name))
	n.changeRaft(addition(replica), entry.RaftID(name))
	n.changeRaft(raftpb.ConfChangeRemoveNode, phantom)
}

// inSession reports whether a message is from the peer's current run, and whether this replica takes part in Raft.
func (n *Node) inSession(p *peer, m Message) bool {
	if p.gave == 0 || m.token != p.gave {
		n.send(p, Message{kind: kindStale})
		return false
	}
	return n.recovery.settled
}

func (n *Node) receiveRaft(p *peer, m Message) {
	if !n.inSession(p, m) || m.raft.GetFrom() != entry.RaftID(p.name) || m.raft.GetTo() != n.id {
		return
	}
	if addsToQuorum(m.raft) && n.suspended(p.name) {
		return
	}
	switch m.raft.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if n.outlivedBy(m.raft.GetTerm()) {
			return
		}
		if m.raft.GetTerm() >= n.state.Term {
			if m.kind != kindFed {
				n.heardLeader(m.raft.GetTerm())
			}
			if n.contradicts(m.raft) {
				n.diverge()
				return
			}
		}
		n.stepAppend(m.raft)
		n.noteLeadersEntries(p, m.raft)
	case raftpb.MsgSnap:
		n.hearOffer(p, m.raft)
	case raftpb.MsgVote, raftpb.MsgPreVote:
		n.hearCandidate(m.raft)
	case raftpb.MsgVoteResp:
		n.hearVote(p, m.raft)
	case raftpb.MsgTimeoutNow:
		if n.caughtUp() && !n.outdated() {
			n.step(m.raft)
		}
	case raftpb.MsgAppResp:
		if n.mayBeUncompared(p, m.raft) {
			n.askForToken(p) // The answer has the end of its log, and the follower acknowledges again at the next heartbeat.
		} else if !n.overtaken(p, m.raft) {
			n.acknowledge(m.raft)
		}
		n.notePace(p)
	case raftpb.MsgHeartbeatResp:
		p.followedAt = n.ticks
		n.step(m.raft)
		n.notePace(p)
	case raftpb.MsgPreVoteResp:
		n.step(m.raft)
	}
}

func (n *Node) acknowledge(m *raftpb.Message) {
	if n.mustNotCommit(m) {
		n.noteHolder(m)
		return
	}
	n.step(m)
}

// toldCommit is the commit index that followers may know of. They apply nothing before the leader has written it, which
// entriesLost counts on. Only a membership cannot wait.
func (n *Node) toldCommit(commit uint64) uint64 {
	return min(commit, max(n.durable.Index, n.membershipIndex))
}

// maySend reports whether Raft's messages may go to a peer.
func (n *Node) maySend(p *peer) bool { return p.got != 0 && !p.uninformed }

func (n *Node) sendRaft(m *raftpb.Message) {
	if told := n.toldCommit(m.GetCommit()); told < m.GetCommit() {
		m.Commit = &told
	}
	switch p, appends := n.member(m.GetTo()), m.GetType() == raftpb.MsgApp; {
	case p == nil: // the phantom
	case !n.maySend(p):
		n.askForToken(p)
	case appends && p.route.matched: // a stream carries its entries
	default:
		if appends && m.GetIndex() < n.applied {
			m.Entries = nil // They start with a blank.
		}
		n.send(p, Message{kind: kindRaft, token: p.got, raft: m})
	}
}

// greet tells every peer the membership now and then. One with an empty disk knows no
// address to which it could say that it is new.
func (n *Node) greet() {
	if n.ticks%greetTicks == 0 && !n.recovery.diverged {
		n.tellAll(Message{kind: kindAsk})
	}
}

func (n *Node) tellAll(m Message) {
	for _, replica := range n.known.Replicas {
		if replica.Name != n.cfg.Name {
			n.tell(n.peer(replica.Name), m)
		}
	}
}

func (n *Node) askForToken(p *peer) {
	if n.ticks >= p.askAt {
		p.askAt = n.ticks + 1
		n.ask(p, 0)
	}
}

func (n *Node) ask(p *peer, nonce uint64) { n.tell(p, Message{kind: kindAsk, nonce: nonce}) }

// tell sends a message with this replica's view and standing.
func (n *Node) tell(p *peer, m Message) {
	m.view, m.standing = n.known, n.standing()
	m.standing.follows = m.kind == kindAnswer && n.leader != raft.None
	if m.kind == kindAnswer {
		m.standing.foundingRuns = n.suspicion.foundingRuns
		m.standing.widening, m.standing.sees = n.widening(), n.detector.seen(n.known)
		m.standing.members = n.membership.Digest()
		m.standing.stalled = n.disk.stalled(n.ticks)
		m.standing.spare = n.cfg.Spare != nil && n.cfg.Spare()
	}
	n.send(p, m)
}

func (n *Node) standing() standing {
	s := n.plainStanding()
	s.final = n.fingerprint(n.final())
	s.durableSum = n.sumOf(n.durable)
	return s
}

// plainStanding leaves out what takes a read of the log.
func (n *Node) plainStanding() standing {
	return standing{
		term: n.state.Term, last: n.last, durable: n.durable,
		owed: n.progress.owed, applied: n.progress.applied, led: n.progress.led, doubt: n.suspicion.doubt(),
		leader: n.role == raft.StateLeader, settled: n.recovery.settled, intact: n.intact(),
		emptied: n.emptied, changing: n.membershipIndex > n.applied, damaged: n.gap != nil,
	}
}

func (n *Node) send(p *peer, m Message) {
	m.To, m.run, m.cluster, m.generations = p.name, n.run, n.state.Cluster, n.generations
	n.out.Messages = append(n.out.Messages, m)
}
