package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// This file is the node's side of recovery.go: it asks, and does to Raft what the answers allow.

func (n *Node) beginRound() { n.recovery.beginRound(n.fresh(), n.known) }

func (n *Node) caughtUp() bool { return n.recovery.settled && !n.durable.Behind(n.recovery.floor) }

func (n *Node) tickRecovery() {
	r := &n.recovery
	switch {
	case r.diverged:
	case n.caughtUp() && n.last.Index > 0 && !n.outdated():
		r.endRound()
	case n.leader != raft.None: // A round can end a term, so rounds that came at every pause would leave no leader time to work.
		r.closed = n.ticks
	case r.nonce == 0 && n.ticks-r.closed >= roundTicks:
		n.beginRound()
	}
	if r.nonce == 0 {
		return
	}
	if n.ticks%askTicks == 1 {
		n.tellAll(Message{kind: kindAsk, nonce: r.nonce})
	}
	n.closeRound()
}

func (n *Node) hearStanding(p *peer, m Message) {
	n.suspicion.hearFoundingRuns(m.standing.foundingRuns, n.state.Cluster)
	if n.recovery.hear(p.name, m) {
		n.closeRound()
	}
}

// closeRound settles if the answers allow it.
func (n *Node) closeRound() {
	r, voters := &n.recovery, n.known.Voters()
	if len(voters) == 0 || n.gap != nil {
		return
	}
	s := n.survey(r.answers)
	o := r.judge(s)
	r.majorityLost = o.step == lostMajority
	switch o.step {
	case keepAsking, lostMajority:
	case keepWaiting:
		r.endRound()
		r.closed = n.ticks
	case withdrawForce:
		n.withdrawTo(o.term)
	case askAfresh, askAgain:
		n.beginRound()
		if o.step == askAgain {
			r.earlier = s.answers
		}
		n.tellAll(Message{kind: kindAsk, nonce: r.nonce})
	case settleOnLeader:
		n.settle(o.term, o.floor)
	case settleOnAll:
		if o.floor.Index > 0 && n.suspicion.weigh(s, n.votersRuns(), n.state.Cluster, o.term) {
			o.term = s.termAfterDoubt(o.term, o.led, n.cfg.Started)
		}
		n.settle(o.term, o.floor)
		if o.founding && n.cfg.Name == slices.Min(voters) {
			n.found()
		}
	}
}

func (n *Node) settle(term uint64, floor entry.Position) {
	if n.cfg.skipRecovery {
		term, floor = 0, entry.Position{}
	}
	n.recovery.settle(n.ticks, n.known, term, floor)
	n.raiseTerm(term)
	n.campaignSoon()
}

// Waiting names the replicas that keep this one from taking part: they are silent, or cannot read their logs.
func (n *Node) Waiting() []string {
	r := &n.recovery
	leaderless := r.settled && n.leader == raft.None
	if leaderless && !n.caughtUp() {
		if name, found := r.learnerAtFloor(n.survey(r.answers)); found {
			return []string{name}
		}
	}
	switch {
	case r.nonce != 0:
		return n.survey(r.answers).awaited(standing.counts)
	case leaderless:
		return n.suspender.irreplaceable()
	}
	return nil
}

// hearCandidate passes on a request for a vote if an earlier run cannot have ruled it out.
func (n *Node) hearCandidate(m *raftpb.Message) {
	switch {
	case m.GetTerm() <= n.recovery.spent:
		// The refusal tells the candidate the term, which it may hear from no one else.
		n.sendRaft(&raftpb.Message{
			Type: raftpb.MsgPreVoteResp.Enum(), From: new(n.id), To: m.From, Term: new(n.state.Term), Reject: new(true),
		})
	case n.crossing(m.GetTerm()) && n.applied < max(n.commit, n.notedCommit()):
		// The candidate keeps what this replica says that it has applied, and would set the rest aside.
	case !entry.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}.Behind(n.recovery.floor):
		if !(entry.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}).Behind(n.last) {
			n.doubtLeader()
			n.yield()
		}
		n.step(m)
		n.endSplit(m)
	}
}

// raiseTerm also ends this replica's lead. Raft has no call for it, but follows any message to a higher term.
func (n *Node) raiseTerm(term uint64) {
	if term > n.state.Term {
		n.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
	}
}

// found writes the first entry of a new cluster. Only the founder whose name
// sorts first does so, and only when every founder's log is empty. The
// membership may be known even so, if it crashed before that entry was on disk.
func (n *Node) found() {
	n.state.Cluster = clusterOf(n.votersRuns())
	n.suspicion.foundingRuns = n.votersRuns()
	n.recovery.spent = max(n.recovery.spent, entry.Founded(n.cfg.Rand).FirstTerm())
	first := entry.Membership{Version: 1, Replicas: n.known.Replicas}.Entry(n.recovery.spent, 1)
	if n.known.Version > 0 { // Peers that were told of the earlier founding would wait for its entry.
		n.known = entry.View{History: entry.HistoryOf(first.GetTerm()), Membership: entry.Membership{}.After(first)}
	}
	n.stepAsLeader(&raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{first}, Commit: new(uint64(1))})
	n.cfg.Logger.Info("founded a new ledger", "replicas", n.known.Voters())
}

// stepAsLeader tells Raft what is known to be true, in the name of a leader that it then forgets.
func (n *Node) stepAsLeader(m *raftpb.Message) {
	m.From, m.Term = new(uint64(phantom)), new(max(n.state.Term, n.recovery.spent, 1))
	n.step(m)
	_ = n.raft.ForgetLeader() // never fails
}
