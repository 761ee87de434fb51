package consensus

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// Only a leader's Raft is ticked. Elections are timed here, because the
// library draws its timeouts from a source that a simulation cannot seed.
const (
	heartbeatTicks = 2
	// Silence ends a follower's loyalty to its leader: a round trip, and half as much again as the
	// longest silence of late, within these bounds. That is forgotten by a tick every forgetTicks.
	leastLease, mostLease = 7, 14
	forgetTicks           = 80
	// A follower that has missed two heartbeats takes a candidate's word that the leader is gone.
	doubtTicks = 2*heartbeatTicks + 1
	// Voters then campaign in the leader's order, turnTicks apart. Drawn at random,
	// turns collide often when the replicas were started, and so tick, together.
	turnTicks = 2
	// voteTicks is how long an election gets. Each voter must sync its disk in that
	// time, so it doubles with each election that fails, up to maxDoublings times.
	voteTicks    = 12
	maxDoublings = 4
	// quorumTicks is how often a leader checks that a majority still hears it.
	quorumTicks = 24
	// longestWrite bounds what slow disks add to these times, so that one which has hung puts no election off for long.
	longestWrite = 2 * time.Second
)

type election struct {
	silent     int    // ticks since the leader was heard
	excused    int    // more of them, which its grace has covered
	ledIn      uint64 // the term in which it was
	failed     int    // elections since then
	patience   int    // ticks to wait beyond the lease and its turn
	longest    int    // silence that the leader then broke
	yielded    bool   // it has given another's campaign time since the leader was heard
	writeTicks int    // that a write takes on a majority's disks

	// A candidate holds its votes back until a majority of them have been given,
	// then asks each voter once more. That proves a moment at which a whole
	// majority knew the term, so that a voter who forgets it is sure to be told.
	term      uint64
	votes     map[string]*raftpb.Message
	nonce     uint64                    // of the recount, or 0
	recounted map[string]entry.Position // the end of each voter's log
}

// SetNetwork gives the longest round trip to a voter, and the order in which voters should lead.
func (n *Node) SetNetwork(roundTrip time.Duration, heirs []string) {
	n.roundTripTicks, n.heirs = int(min(roundTrip, time.Second)/TickEvery), heirs
}

// SetWriteTime gives how long a write takes on the disks of a majority. Whatever waits for such writes gets that much longer.
func (n *Node) SetWriteTime(took time.Duration) {
	n.election.writeTicks = int(min(took, longestWrite) / TickEvery)
}

func (n *Node) lease() int {
	return min(max(n.election.longest*3/2, leastLease), mostLease) + n.roundTripTicks
}

// succession lists the active voters, the leader's heirs first.
func (n *Node) succession() []string {
	voters := n.active()
	slices.SortStableFunc(voters, func(a, b string) int {
		return cmp.Compare(uint(slices.Index(n.heirs, a)), uint(slices.Index(n.heirs, b)))
	})
	return voters
}

// heardVoters is the succession without those that have fallen silent.
func (n *Node) heardVoters() []string {
	return slices.DeleteFunc(n.succession(), func(name string) bool { return name != n.cfg.Name && n.ticks >= n.peer(name).silentAt })
}

// turn leaves out the voters that have fallen silent with the leader. The suspended ones come last.
// When every vote is needed, it also leaves out those whose logs are behind this one, since they cannot win.
func (n *Node) turn() (ticks int) {
	allNeeded := len(n.heardVoters()) == n.membership.Quorum()
	for _, name := range append(n.succession(), n.membership.Suspended()...) {
		if name == n.cfg.Name {
			break
		}
		p := n.peer(name)
		// What it said while the leader was still heard may be out of date.
		behind := p.end.at > n.ticks-n.election.silent+heartbeatTicks && p.end.last.Behind(n.last)
		if n.ticks < p.silentAt && (!allNeeded || !behind) {
			ticks += turnTicks
		}
	}
	return ticks
}

func (n *Node) heardLeader(term uint64) {
	e := &n.election
	if term == e.ledIn {
		e.longest = max(e.longest, e.silent)
	}
	e.silent, e.failed, e.patience, e.yielded, e.ledIn = 0, 0, 0, false, term
	e.excused = 0
}

// campaignSoon is harmless while a leader lives: its followers refuse the pre-vote.
func (n *Node) campaignSoon() { n.election.silent, n.election.patience = n.lease(), 0 }

// doubtLeader ends the lease early for a candidate whose own has run out. A far voter heard the leader last and has
// the longest lease, and is just the one that a majority needs when the leader's zone is lost.
func (n *Node) doubtLeader() {
	if n.role == raft.StateFollower && n.election.silent >= doubtTicks {
		_ = n.raft.ForgetLeader() // never fails
		n.drain()
	}
}

// yield gives a candidate that can win the time to ask for votes. It does so once, since the candidate may reach nobody else.
func (n *Node) yield() {
	if e := &n.election; !e.yielded && n.leader == raft.None {
		e.yielded, e.patience = true, max(e.patience, e.silent-n.lease()+2*n.roundTripTicks+turnTicks)
	}
}

// endSplit follows a request for a vote. When no voter can be spared, a term in which one refuses has no leader, and waiting for
// its end would gain nothing. So the one with the longer log, or the earlier of two candidates, campaigns again. The other waits.
func (n *Node) endSplit(m *raftpb.Message) {
	n.drain()
	if m.GetType() != raftpb.MsgVote || m.GetTerm() != n.state.Term || n.leader != raft.None {
		return
	}
	heard := n.heardVoters()
	theirs := entry.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	earlier := slices.Index(heard, n.cfg.Name) < slices.IndexFunc(heard, func(name string) bool { return entry.RaftID(name) == m.GetFrom() })
	if len(heard) == n.membership.Quorum() && (theirs.Behind(n.last) || theirs == n.last && n.role == raft.StateCandidate && earlier) {
		n.campaignSoon()
	}
}

// Lost says that the connection from a peer has closed. If that was the
// leader, it has most likely died, and there is no need to wait out its lease.
func (n *Node) Lost(name string) {
	n.detector.noteClosed(name)
	if n.role == raft.StateFollower && n.leader == entry.RaftID(name) {
		_ = n.raft.ForgetLeader() // never fails
		n.peer(name).silentAt = 0
		n.campaignSoon()
		n.drain()
	}
}

func (n *Node) tickElection() {
	e := &n.election
	if n.ticks%forgetTicks == 0 {
		e.longest = min(max(e.longest-1, 0), mostLease)
	}
	if n.excusesLeader() {
		return
	}
	if e.silent++; e.silent >= n.lease() {
		_ = n.raft.ForgetLeader() // never fails
	}
	if n.role == raft.StateCandidate && e.term == n.state.Term && e.nonce != 0 {
		n.askVoters()
	}
	if e.silent >= n.lease()+e.patience+n.turn() && n.caughtUp() && !n.outdated() && slices.Contains(n.membership.Voters(), n.cfg.Name) {
		switch n.campaignSoon(); {
		case n.alone(n.membership) && !n.mayLead(): // It needs no vote to win a term.
			n.raiseTerm(n.state.Term + 1)
			n.drain()
			n.setTailAside()
		case n.growing():
			n.commitUpTo(min(n.membershipIndex, n.durable.Index, n.last.Index))
		default:
			_ = n.raft.Campaign() // never fails
		}
	}
}

// votingDelay is what distance and slow disks add to an election. A vote waits for the write before it, and takes three syncs.
func (n *Node) votingDelay() int { return 3*n.roundTripTicks + 4*n.election.writeTicks }

// hangs reports whether this replica's vote would come too late for any election. Its pre-vote would only let a candidate waste a term.
func (n *Node) hangs() bool {
	return n.disk.stalled(n.ticks) && n.ticks-n.disk.movedAt > int(longestWrite/TickEvery)
}

// noteTerm gives an election that has just begun the time to finish.
func (n *Node) noteTerm() {
	n.campaignSoon()
	patience := voteTicks << min(n.election.failed, maxDoublings)
	// On slow disks turns are too close to part the candidates, so the growth is drawn at random.
	n.election.patience = patience + n.votingDelay() + n.cfg.Rand.IntN(patience-voteTicks+1)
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
	if e.votes[p.name] != nil || !slices.Contains(n.membership.Voters(), p.name) {
		return
	}
	if e.votes[p.name] = m; n.makesQuorum(len(e.votes)) {
		e.nonce, e.recounted = n.fresh(), map[string]entry.Position{}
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
	e.recounted[p.name] = m.standing.last
	var sure []*raftpb.Message
	for _, name := range n.membership.Voters() {
		if _, recounted := e.recounted[name]; recounted && e.votes[name] != nil {
			sure = append(sure, e.votes[name])
		}
	}
	switch {
	case !n.makesQuorum(len(sure)) || n.role != raft.StateCandidate || e.term != n.state.Term:
	case !n.mayLead():
		n.setTailAside()
	default:
		e.nonce = 0
		for _, vote := range sure {
			n.step(vote)
		}
		for _, name := range slices.Sorted(maps.Keys(e.recounted)) {
			n.startFrom(name, e.recounted[name])
		}
		n.inherited = n.inheritance()
	}
}

func (n *Node) tickLeader() {
	if n.outdated() || n.blocksAMajority() {
		n.raiseTerm(n.state.Term + 1)
		return
	}
	n.heardLeader(n.state.Term)
	if !n.excusesMajority() {
		n.raft.Tick()
	}
	if n.holdsSavesUp() {
		n.HandOver()
	}
	if n.suspended(n.cfg.Name) {
		n.tickSuspendedLeader()
	} else {
		n.tickSuspension()
		n.promote()
	}
	n.tickRoutes()
}
