package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3"
)

const (
	// heavyBytes in a tick are 80 Mbit/s. Below that another copy costs the leader little, and no stream's window fills.
	heavyBytes = 256 << 10
	// Saves are late once they have waited lateTicks beyond the distance of the followers that they need.
	lateTicks = 2
	// If they stay late for queuedForTicks, they wait for a queue.
	queuedForTicks = 6
	// Catching up pauses for at most pauseTicks. Saves that are still late then are late for another reason.
	pauseTicks = 40
)

// load is how the log has lately grown, and whether commits keep up with it. It affects only speed.
type load struct {
	past       [slowTicks + 1]moment // the latest ticks
	heavyUntil int
	// due is the last entry that should be committed by now. Saves have been late for so many ticks.
	due  uint64
	late int
}

// A moment is how far the log went at a tick.
type moment struct{ last, commit uint64 }

func (n *Node) ago(ticks int) moment {
	return n.load.past[(n.ticks-min(ticks, slowTicks, n.ticks))%len(n.load.past)]
}

// tickLoad is for followers too, so that a new leader knows the load.
func (n *Node) tickLoad() {
	l := &n.load
	l.past[n.ticks%len(l.past)] = moment{n.last.Index, n.commit}
	if n.growth.lastBytes >= cmp.Or(n.cfg.heavyBytes, heavyBytes) {
		l.heavyUntil = n.ticks + steadyTicks
	}
	if n.role != raft.StateLeader {
		l.late = 0
	}
}

func (n *Node) heavy() bool { return n.ticks < n.load.heavyUntil }

// noteLateness takes the followers in order.
func (n *Node) noteLateness(followers []follower) {
	l, needed := &n.load, n.membership.Quorum()-1
	if needed == 0 || len(followers) < needed {
		l.late = 0
		return
	}
	wait := lateTicks + 1 + int(followers[needed-1].distance/TickEvery)
	l.due = n.ago(wait).last
	if l.late++; n.commit >= l.due || n.ticks < n.ledAt+wait+n.votingDelay() {
		l.late = 0
	}
}

// Late reports whether this node leads, and its entries wait for a queue.
func (n *Node) Late() bool { return n.load.late >= queuedForTicks }

// sharesSlowHop reports whether saves are late, and are waiting for a follower's sender.
func (n *Node) sharesSlowHop(p *peer) bool {
	return n.load.late > 0 && (!n.feeds(p) || p.route.feeder.route.match < n.load.due)
}

// pauses reports whether a follower is to get nothing for now. One that is far behind cannot help late saves, and under a heavy
// load even its share of the new entries may be what holds them up.
func (n *Node) pauses(p *peer) bool {
	return n.heavy() && n.load.late > 0 && n.load.late <= pauseTicks && p.route.match < n.ago(slowTicks).commit && n.gainsEnough(p)
}

// gainsEnough reports whether a follower has had the least pace of catching up since it began, but for one pause. Saves can be late
// at every other moment for a reason of their own, such as slow disks. Pausing for each of those would never let it catch up.
func (n *Node) gainsEnough(p *peer) bool {
	began := p.route.began
	committed := max(n.ago(pauseTicks).commit, began.commit) - began.commit
	return p.route.match >= began.last+committed+committed/leastCatchUpPart
}

// noteBeginning moves the beginning of a follower's catching up to this tick, unless that is under way.
func (n *Node) noteBeginning(p *peer) {
	if r := &p.route; !n.lags(p) || n.ticks >= p.silentAt || r.began.last == 0 || r.match < r.began.last {
		r.began = moment{r.match, n.commit}
	}
}
