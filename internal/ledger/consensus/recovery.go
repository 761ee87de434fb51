package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

const (
	askTicks   = 2
	greetTicks = 4
	// aloneTicks is how long a replica listens before it believes that it is alone,
	// or that no ledger exists. What it knows may be from before the cluster grew.
	aloneTicks = 16
	// roundTicks is how long a replica that is behind goes without a leader before
	// it asks afresh: the entry that it waits for may no longer exist anywhere.
	roundTicks = 20
)

// recovery replaces what a replica may have forgotten. A replica cannot see
// a rollback of its whole machine, so every start is a recovery. It asks its peers, with a
// fresh nonce, until the answers bound every vote and acknowledgement that its
// earlier runs can have given. If too few answer for that, it waits: only an operator's force gives up
// an entry that may have been committed.
type recovery struct {
	nonce   uint64 // of the open round, or 0
	answers map[string]standing
	// view is the newest that was known when the round began.
	view entry.View
	// earlier has the answers to the round's previous asking, from the peers that are still in the same run.
	earlier map[string]standing
	closed  int // the tick at which the last round closed, or a leader was last followed
	// diverged is set, for good, once another ledger is known to have replaced this log's.
	diverged bool
	// majorityLost is set while it is what keeps a round open.
	majorityLost bool

	// settled is set once a round has closed. Until then Raft hears nothing.
	settled bool
	// spent is the highest term in which an earlier run may have voted.
	spent uint64
	// floor is at or past every entry that an earlier run helped to commit.
	floor entry.Position
}

func (n *Node) beginRound() {
	n.recovery.nonce, n.recovery.answers = n.fresh(), map[string]standing{}
	n.recovery.view, n.recovery.earlier = n.known, nil
}

func (r *recovery) endRound() {
	r.nonce, r.majorityLost = 0, false
}

// mustAskAgain reports whether the answers, which are of different moments, could all have missed a commit or an election.
//
// A leader counts an earlier run's acknowledgement until it hears of this one. So it can commit with a peer that has already
// answered, lose its own disk, and answer then. And a peer can catch up after its answer, and another lose its disk before
// its own. Neither can happen unseen if every voter answers twice in one run. Both take a second lost disk, which
// fewer than five voters cannot afford anyway.
func (n *Node) mustAskAgain(voters []string) bool {
	return len(voters) >= 5 && slices.ContainsFunc(voters, func(name string) bool {
		_, answered := n.recovery.earlier[name]
		return !answered && name != n.cfg.Name && !slices.Contains(n.excused(), name)
	})
}

func (n *Node) askAgain() {
	answers := n.recovery.answers
	n.beginRound()
	n.recovery.earlier = answers
	n.tellAll(Message{kind: kindAsk, nonce: n.recovery.nonce})
}

func (n *Node) caughtUp() bool { return n.recovery.settled && !n.durable.Behind(n.recovery.floor) }

// hearCandidate passes on a request for a vote if an earlier run cannot have ruled it out.
func (n *Node) hearCandidate(m *raftpb.Message) {
	switch {
	case m.GetTerm() <= n.recovery.spent:
		// The refusal tells the candidate the term, which it may hear from no one else.
		n.sendRaft(&raftpb.Message{
			Type: raftpb.MsgPreVoteResp.Enum(), From: new(n.id), To: m.From, Term: new(n.state.Term), Reject: new(true),
		})
	case n.crossing(m.GetTerm()) && n.applied < n.commit:
		// The candidate keeps what this replica says that it has applied, and would set the rest aside.
	case !entry.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}.Behind(n.recovery.floor):
		if !(entry.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}).Behind(n.last) {
			n.doubtLeader()
			n.yield()
		}
		n.step(m)
	}
}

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
	n.hearFoundingRuns(m.standing.foundingRuns)
	if r := &n.recovery; r.nonce != 0 && m.nonce == r.nonce {
		r.answers[p.name] = m.standing
		n.closeRound()
	}
}

// Waiting names the replicas that keep this one from taking part: they are silent, or cannot read their logs.
func (n *Node) Waiting() []string {
	if r := &n.recovery; r.settled && n.leader == raft.None && !n.caughtUp() {
		// A learner that may have been promoted has the best log, and cannot lead.
		for _, name := range slices.Sorted(maps.Keys(r.answers)) {
			if _, best := n.tally(n.known.Voters()); r.answers[name].last == r.floor && best.Behind(r.floor) {
				return []string{name}
			}
		}
	}
	if n.recovery.settled && n.recovery.nonce == 0 && n.leader == raft.None {
		return n.suspender.irreplaceable()
	}
	return n.awaited(standing.counts)
}

func (a standing) counts() bool { return !a.damaged }

func (n *Node) silent() []string { return n.awaited(func(standing) bool { return true }) }

func (n *Node) awaited(counts func(standing) bool) []string {
	if n.recovery.nonce == 0 {
		return nil
	}
	excused := slices.Concat(n.excused(), n.unstarted())
	return slices.DeleteFunc(n.logHolders(), func(name string) bool {
		a, answered := n.recovery.answers[name]
		return answered && counts(a) || name == n.cfg.Name || slices.Contains(excused, name)
	})
}

// logHolders names the replicas whose logs hold every committed entry between them.
func (n *Node) logHolders() []string {
	names := n.known.Voters()
	if len(names) != 2 {
		return names
	}
	// One of two voters, and a learner whose promotion is not yet known, are a majority.
	for _, replica := range n.known.Replicas {
		if replica.Learner {
			names = append(names, replica.Name)
		}
	}
	return names
}

// tally returns the highest term and the best log among the answers, and this replica's own.
// Only the named replicas' logs count.
func (n *Node) tally(names []string) (term uint64, best entry.Position) {
	term, best = n.tallyOf(n.recovery.answers, names)
	if n.forcedSince(term) && n.forceIsVoid() {
		term = n.unforcedTerm()
	}
	return term, best
}

func (n *Node) tallyOf(answers map[string]standing, names []string) (term uint64, best entry.Position) {
	term, best = n.state.Term, n.last
	for name, a := range answers {
		// A learner's log may be longer than any voter's, and has helped to commit only if it holds a promotion.
		counts := slices.Contains(names, name) && (a.changing || slices.Contains(n.known.Voters(), name))
		if term = max(term, a.term); counts && best.Behind(a.last) {
			best = a.last
		}
	}
	return n.progress.atLeast(term), best
}

// closeRound settles if the answers allow it.
func (n *Node) closeRound() {
	r, voters := &n.recovery, n.known.Voters()
	if len(voters) == 0 || n.gap != nil {
		return
	}
	var trusted int
	var leader standing
	for name, a := range r.answers {
		if a.settled && slices.Contains(voters, name) {
			trusted++
		}
		if a.leader && a.term > leader.term {
			leader = a
		}
	}
	term, best := n.tally(n.logHolders())
	if n.forcedSince(term) {
		_, best = n.tally(voters) // the force has given up what only a learner holds
	}
	founding := best.Index == 0 && n.known.Version <= 1 && n.known.History.Floor() == 0
	old := (best.Behind(n.known.At) || n.known.History.Replaces(best.History())) && !founding && (best.Index == 0 || !n.forcedSince(term))
	r.majorityLost = false
	switch {
	case n.forcedSince(n.state.Term) && !n.forcedSince(term):
		n.withdrawTo(term)
	case n.askedTooEarly():
		n.beginRound()
		n.tellAll(Message{kind: kindAsk, nonce: r.nonce})
	case leader.leader && leader.term == term && trusted >= n.known.Quorum():
		// A majority without this replica knows of no later term, and the leader,
		// who has every committed entry, has stopped counting its earlier runs.
		n.settle(term, leader.last)
	case n.ticks < aloneTicks && (best.Index == 0 || n.alone(n.known.Membership)):
	case len(n.awaited(standing.counts)) > 0:
	case old || n.entriesLost(term, best):
		r.majorityLost = true
	case n.mustAskAgain(voters):
		n.askAgain()
	default:
		if best.Index > 0 && n.doubtLog(term) {
			term = n.termAfterDoubt(term, leader.leader)
		}
		n.settle(term, best)
		if founding && n.cfg.Name == slices.Min(voters) {
			n.found()
		}
	}
}

func (n *Node) settle(term uint64, floor entry.Position) {
	r := &n.recovery
	if n.cfg.skipRecovery {
		term, floor = 0, entry.Position{}
	}
	r.endRound()
	r.closed, r.settled, r.spent, r.floor = n.ticks, true, max(r.spent, term), floor
	n.raiseTerm(term)
	n.campaignSoon()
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
	n.state.Cluster = n.clusterOfRuns()
	n.foundingRuns = n.votersRuns()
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

// excused names the voters that the open round need not hear. That is rule 3 of suspension.go.
func (n *Node) excused() []string {
	outruns := func(a standing) bool { return a.widening > n.known.Version || n.forcedSince(a.term) }
	if outruns(standing{widening: n.widening(), term: n.state.Term}) {
		return nil
	}
	for _, a := range n.recovery.answers {
		if outruns(a) {
			return nil
		}
	}
	return n.known.Suspended()
}

// askedTooEarly reports whether the open round's answers may be from before a suspension was committed.
func (n *Node) askedTooEarly() bool {
	return len(n.known.Suspended()) > 0 && !n.known.Same(n.recovery.view)
}
