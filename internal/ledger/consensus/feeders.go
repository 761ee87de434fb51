package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/placement"
)

// The leader's link is the first to fill, so the leader sends entries only to the nearest followers that make a
// majority with it. Those feed the others. This file chooses who feeds whom, which affects only speed.

const (
	// leastDirect followers get entries from the leader if they keep up. Feeders share the work evenly, so with three
	// or five replicas a majority goes on at once when any one follower fails.
	leastDirect = 2
	// A follower is late once it is silent while another answers, or has fallen behind another by slowTicks.
	// It then gets its entries from a feeder for steadyTicks, however near it is. slowTicks is long because
	// changing a follower's route moves the load to a connection whose TCP window is still small, and because the fed
	// followers complete the majority meanwhile.
	slowTicks   = 60
	steadyTicks = 80
	// A fed follower that answers and gets no further for slowTicks is
	// sent entries directly for unfedTicks. Its feeder may be cut off from it, or have packed what it needs.
	unfedTicks = 200
	// A new leader sends directly to all for openingTicks, until it knows who is there.
	openingTicks = 20
	// takingTicks is how long after its last acknowledgement a follower may still have appends on their way.
	takingTicks = 3

	unknownDistance = time.Second
	// busyFeeder is added to a feeder's distance for each follower that it already has.
	busyFeeder = 100 * time.Millisecond
)

// A route is how entries reach a follower while this node leads.
type route struct {
	feeder      *peer // nil for one of the nearest majority
	needed      bool  // saves may wait for it
	steadyAt    int   // the tick from which it has not been late for steadyTicks
	movedAt     int   // the last tick at which it was not starved
	unfedUntil  int
	takingUntil int // the tick up to which it counts as taking appends

	// matched says that Raft has found where its log matches this one. It has acknowledged all up to match.
	matched bool
	match   uint64
	// The last order went to sender, which is nil for this node, in a term and at a tick.
	order     order
	sender    *peer
	orderedIn uint64
	orderedAt int
}

// SetDistances gives what has been measured between the voters.
func (n *Node) SetDistances(distances placement.Distances) { n.distances = distances }

// Fed reports whether this node leads, and has another follower feed the named one.
func (n *Node) Fed(name string) bool { return n.feeds(n.peer(name)) }

func (n *Node) feeds(p *peer) bool {
	return n.role == raft.StateLeader && p.route.feeder != nil && n.ticks >= max(p.route.unfedUntil, n.ledAt+openingTicks) &&
		(n.cfg.Unfed == nil || !n.cfg.Unfed())
}

// distance counts a route that is in use as a little shorter, so that noise changes nothing.
func (n *Node) distance(from, to string, inUse bool) time.Duration {
	d, known := n.distances.Between(from, to)
	if !known {
		d = unknownDistance
	}
	if inUse {
		d -= d/10 + time.Millisecond/2
	}
	return d
}

// chooseFeeders sets each follower's route.
func (n *Node) chooseFeeders() {
	type follower struct {
		*peer
		rank     int // 0 if it is steady, 1 if it has been late, 2 if it is late, and 3 if it has no vote
		distance time.Duration
	}
	var followers []follower
	var latest int
	var answered bool
	for _, name := range n.membership.Voters() {
		if p := n.peer(name); name != n.cfg.Name {
			latest, answered = max(latest, p.pace.keptAt), answered || n.ticks < p.silentAt
		}
	}
	for _, replica := range n.membership.Replicas {
		p := n.peer(replica.Name)
		f := follower{peer: p, distance: n.distance(n.cfg.Name, p.name, p.route.feeder == nil)}
		switch lag := latest - p.pace.keptAt; {
		case replica.Name == n.cfg.Name:
			continue
		case replica.Learner:
			f.rank = 3
		case lag > slowTicks || answered && n.ticks >= p.silentAt:
			f.rank, p.route.steadyAt = 2, n.ticks+steadyTicks
		case n.ticks < p.route.steadyAt && p.route.feeder != nil:
			f.rank = 1
		}
		followers = append(followers, f)
	}
	slices.SortStableFunc(followers, func(a, b follower) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.distance, b.distance))
	})
	direct := min(n.membership.Quorum()-1, len(followers))
	for direct < min(leastDirect, len(followers)) && followers[direct].rank == 0 {
		direct++
	}
	feeders, fed, busy := followers[:direct], followers[direct:], map[*peer]time.Duration{}
	for _, f := range feeders {
		f.route.feeder, f.route.needed = nil, true
	}
	// The farthest follower gets its feeder first. If the leader's zone is lost, a majority needs the link between those
	// two, and feeding keeps that link's TCP window open.
	slices.SortStableFunc(fed, func(a, b follower) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(b.distance, a.distance))
	})
	for _, f := range fed {
		var best *peer
		var least time.Duration
		for _, feeder := range feeders {
			if d := n.distance(feeder.name, f.name, f.route.feeder == feeder.peer) + busy[feeder.peer]; best == nil || d < least {
				best, least = feeder.peer, d
			}
		}
		f.route.needed = false
		if busy[best] += busyFeeder; best != f.route.feeder {
			f.route.feeder, f.route.movedAt = best, n.ticks
		}
	}
}

func (n *Node) tickRoutes() {
	n.chooseFeeders()
	first, err := n.cfg.Log.FirstIndex()
	for _, replica := range n.membership.Replicas {
		p := n.peer(replica.Name)
		n.watchFed(p)
		if err == nil && p.route.matched && p.route.match+1 < first {
			n.raft.ReportUnreachable(entry.RaftID(p.name)) // Raft then probes, and so finds that it needs a snapshot.
		}
	}
}

// watchFed takes over from a feeder that does not get its follower any further.
func (n *Node) watchFed(p *peer) {
	switch r := &p.route; {
	case !n.feeds(p) || !r.matched || r.match >= n.last.Index || n.ticks >= p.silentAt:
		r.movedAt = n.ticks
	case n.ticks > r.movedAt+slowTicks:
		r.unfedUntil = n.ticks + unfedTicks
	}
}

// readMatches notes how far Raft knows each follower to be.
func (n *Node) readMatches() {
	if n.role != raft.StateLeader {
		return
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := n.peers[id]; p != nil && id != n.id {
			if progress.Match != p.route.match {
				p.route.movedAt = n.ticks
			}
			p.route.matched, p.route.match = progress.State == tracker.StateReplicate, progress.Match
		}
	})
}

// overtaken reports whether an answer refuses an append while the follower is still taking others. After a
// loss, the appends that followed it are still on their way. All that is in flight would be sent again for each such refusal.
// If a gap is left when they have run dry, the next refusal reports it.
func (n *Node) overtaken(p *peer, answer *raftpb.Message) bool {
	if !answer.GetReject() {
		p.route.takingUntil = n.ticks + takingTicks
	}
	return answer.GetReject() && n.ticks < p.route.takingUntil
}

// member returns the session with the replica that has a Raft id, or nil.
func (n *Node) member(id uint64) *peer {
	if p := n.peers[id]; p != nil {
		return p
	}
	for _, replica := range n.membership.Replicas {
		if entry.RaftID(replica.Name) == id {
			return n.peer(replica.Name)
		}
	}
	return nil
}
