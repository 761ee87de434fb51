package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"regioncheck/internal/ledger/entry"
)

// Only a leader's Raft is ticked. Elections are timed here, because the
// library draws its timeouts from a source that a simulation cannot seed.
const (
	heartbeatTicks = 2
	// leaseTicks of silence end a follower's loyalty to its leader.
	leaseTicks = 14
	// Voters then campaign in the order of the roll, turnTicks apart. Drawn at random,
	// turns collide often when the replicas were started, and so tick, together.
	turnTicks = 2
	// voteTicks is how long an election gets. Each voter must sync its disk in that
	// time, so it doubles with each election that fails, up to maxDoublings times.
	voteTicks    = 12
	maxDoublings = 4
	// quorumTicks is how often a leader checks that a majority still hears it.
	quorumTicks = 24
	// stuckTicks in which a leader applies nothing of what is committed make it hand over.
	stuckTicks = 20
)

type election struct {
	silent     int // ticks since the leader was heard
	failed     int // elections since then
	campaignAt int // the value of silent at which to campaign

	// A candidate holds its votes back until a majority of them have been given,
	// then asks each voter once more. That proves a moment at which a whole
	// majority knew the term, so that a voter who forgets it is sure to be told.
	term      uint64
	votes     map[string]*raftpb.Message
	nonce     uint64 // of the recount, or 0
	recounted map[string]bool
}

func (n *Node) turn() int {
	place := slices.IndexFunc(n.roll.Seats, func(s entry.Seat) bool { return s.Name == n.cfg.Name })
	return leaseTicks + 1 + turnTicks*max(place, 0)
}

func (n *Node) heardLeader() {
	n.election.silent, n.election.failed = 0, 0
	n.election.campaignAt = n.turn()
}

// campaignSoon is harmless while a leader lives: its followers refuse the pre-vote.
func (n *Node) campaignSoon() {
	n.election.silent = leaseTicks
	n.election.campaignAt = n.turn()
}

// Lost says that the connection from a peer has closed. If that was the
// leader, it has most likely died, and there is no need to wait out its lease.
func (n *Node) Lost(name string) {
	if n.role == raft.StateFollower && n.leader == entry.RaftID(name) {
		_ = n.raft.ForgetLeader() // never fails
		n.campaignSoon()
		n.drain()
	}
}

func (n *Node) tickElection() {
	e := &n.election
	if e.silent++; e.silent >= leaseTicks {
		_ = n.raft.ForgetLeader() // never fails
	}
	if n.role == raft.StateCandidate && e.term == n.state.Term && e.nonce != 0 {
		n.askVoters()
	}
	if e.silent >= e.campaignAt && n.caughtUp() && !n.outdated() && slices.Contains(n.roll.Voters(), n.cfg.Name) {
		n.campaignSoon()
		_ = n.raft.Campaign() // never fails
	}
}

// noteTerm gives an election that has just begun the time to finish.
func (n *Node) noteTerm() {
	n.campaignSoon()
	patience := voteTicks << min(n.election.failed, maxDoublings)
	// On slow disks turns are too close to part the candidates, so the growth is drawn at random.
	n.election.campaignAt += patience + n.cfg.Rand.IntN(patience-voteTicks+1)
	n.election.failed++
}

func (n *Node) hearVote(p *peer, m *raftpb.Message) {
	if m.GetReject() || n.cfg.skipRecount {
		n.step(m)
		return
	}
	e := &n.election
	if n.role != raft.StateCandidate || m.GetTerm() != n.state.Term {
		return
	}
	if e.term != n.state.Term {
		e.term, e.votes, e.nonce = n.state.Term, map[string]*raftpb.Message{}, 0
	}
	if e.votes[p.name] != nil || !slices.Contains(n.roll.Voters(), p.name) {
		return
	}
	if e.votes[p.name] = m; len(e.votes)+1 >= n.roll.Quorum() {
		e.nonce, e.recounted = n.fresh(), map[string]bool{}
		n.askVoters()
	}
}

func (n *Node) askVoters() {
	for _, name := range slices.Sorted(maps.Keys(n.election.votes)) {
		n.ask(n.peer(name), n.election.nonce)
	}
}

func (n *Node) hearRecount(p *peer, m Message) {
	e := &n.election
	if e.nonce == 0 || m.nonce != e.nonce || e.votes[p.name] == nil {
		return
	}
	e.recounted[p.name] = true
	var sure []*raftpb.Message
	for _, name := range n.roll.Voters() {
		if e.recounted[name] && e.votes[name] != nil {
			sure = append(sure, e.votes[name])
		}
	}
	if len(sure)+1 >= n.roll.Quorum() {
		e.nonce = 0
		for _, vote := range sure {
			n.step(vote)
		}
	}
}

func (n *Node) tickLeader() {
	if n.outdated() {
		n.raiseTerm(n.state.Term + 1)
		return
	}
	n.heardLeader()
	n.raft.Tick()
	if n.ticks-n.appliedAt >= stuckTicks {
		n.HandOver()
	}
	n.promote()
}

// HandOver asks the most advanced follower to lead, and reports whether there is one.
func (n *Node) HandOver() bool {
	if n.role != raft.StateLeader {
		return false
	}
	var heir, match uint64
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id != n.id && !p.IsLearner && p.State == tracker.StateReplicate && p.Match > match {
			heir, match = id, p.Match
		}
	})
	if heir == raft.None {
		return false
	}
	n.raft.TransferLeader(heir)
	n.drain()
	return true
}
