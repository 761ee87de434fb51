package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// Under a heavy load the followers form a chain, in which every replica sends one copy. But one slow link then holds up
// every save, and nothing shows which. So when saves are late the leader tries two branches. If saves go on, it keeps
// them for a while, and the followers get their ranks from the comparison. If not, its own link is full.

const (
	// heavyBytes in a tick are 80 Mbit/s. Below that a second copy costs little, and spares saves the wait for lateTicks.
	heavyBytes = 256 << 10
	// Saves are late once they have waited lateTicks beyond the distance of the followers that they need.
	lateTicks = 2
	// If saves stay late for fullTicks, the leader's link cannot carry two branches. Any load is then heavy.
	fullTicks = 6
	// A choice stands for steadyTicks, or twice as long as the last time if that was only lately, up to mostStandTicks.
	mostStandTicks = 1280
)

type chain struct {
	past       [slowTicks + 1]moment // the latest ticks
	heavyUntil int
	linked     bool // the followers are in a chain
	// Saves have been late for so many ticks. For inVain of them the leader has sent two copies.
	late, inVain int
	// Branches are kept while the first stands, and not tried while the second does.
	branches, full stand
	relief         stand // see relieve
	blamedUntil    int   // see watchFed
	// suspect was first in the chain and kept up, when the branches were last tried.
	suspect *peer
}

// A stand is the time for which a choice holds.
type stand struct{ until, ticks int }

func (s *stand) begin(now int) {
	if s.ticks *= 2; now > s.until+s.ticks {
		s.ticks = 0
	}
	s.ticks = min(max(s.ticks, steadyTicks), mostStandTicks)
	s.until = now + s.ticks
}

// A moment is how far the log went at a tick.
type moment struct{ last, commit uint64 }

func (n *Node) ago(ticks int) moment {
	return n.chain.past[(n.ticks-min(ticks, slowTicks, n.ticks))%len(n.chain.past)]
}

// tickChain is for followers too, so that a new leader knows the load.
func (n *Node) tickChain() {
	c := &n.chain
	c.past[n.ticks%len(c.past)] = moment{n.last.Index, n.commit}
	if n.growth.lastBytes >= cmp.Or(n.cfg.heavyBytes, heavyBytes) {
		c.heavyUntil = max(c.heavyUntil, n.ticks+steadyTicks)
	}
	if n.role != raft.StateLeader {
		c.linked, c.late, c.inVain, c.branches.until = false, 0, 0, 0
	}
}

func (n *Node) heavy() bool { return n.ticks < n.chain.heavyUntil }

// chains decides whether the followers, which are in order, are to form a chain in this tick.
func (n *Node) chains(followers []follower) bool {
	c, needed := &n.chain, n.membership.Quorum()-1
	if needed == 0 || len(followers) < needed {
		return false
	}
	wait := lateTicks + 1 + int(followers[needed-1].distance/TickEvery)
	due := n.ago(wait).last
	overdue := func(f follower) bool { return f.route.match < due }
	if c.late++; n.commit >= due || n.ticks < n.ledAt+wait+n.votingDelay() {
		c.late = 0
	}
	direct := slices.DeleteFunc(slices.Clone(followers), func(f follower) bool { return f.route.feeder != nil })
	// Under a light load a follower that keeps up shows that the link has room. Under a heavy one it may have the larger share.
	if c.inVain++; c.late == 0 || len(direct) < 2 || slices.ContainsFunc(direct, func(f follower) bool { return f.rank >= silent || !overdue(f) && !n.heavy() }) {
		c.inVain = 0
	}
	switch {
	case c.inVain >= fullTicks+wait-lateTicks-1:
		c.full.begin(n.ticks)
		c.branches.until, c.heavyUntil, c.inVain = 0, n.ticks+mostStandTicks, 0
		if c.suspect != nil { // Its own link may have been too thin for the next.
			n.demote(c.suspect, c.full.ticks+steadyTicks)
			c.suspect = nil
		}
	case c.linked && n.ticks >= c.full.until && (c.late > 0 && n.commitsHaveSlowed() || c.late >= steadyTicks):
		c.branches.begin(n.ticks)
		if c.suspect = nil; len(direct) == 1 && !overdue(direct[0]) {
			c.suspect = direct[0].peer
		}
	}
	// The branches stay until those that would be needed keep up.
	mayLink := c.linked || n.ticks < c.full.until || n.ticks < n.ledAt+openingTicks || !slices.ContainsFunc(followers[:needed], overdue)
	c.linked = n.heavy() && n.ticks >= c.branches.until && followers[needed-1].rank <= wasLate && mayLink
	return c.linked
}

// commitsHaveSlowed tells a chain that is held up from one that is working off a rush.
func (n *Node) commitsHaveSlowed() bool {
	lately, usual := n.commit-n.ago(lateTicks).commit, n.commit-n.ago(slowTicks).commit
	return 2*lately*slowTicks <= usual*lateTicks
}

// link makes the chain. Each steady follower is the nearest to the one before, and for those that saves wait for, the way back
// to the leader counts too. Those that are catching up follow in a fixed order, since every change sends entries again.
func (n *Node) link(followers []follower) {
	var last *peer
	for i := 0; len(followers) > 0; i++ {
		needed := i < n.membership.Quorum()-1
		cost := func(f follower) time.Duration {
			switch {
			case n.lags(f.peer): // It was on the slower branch.
				return 2*unknownDistance + f.distance
			case last == nil:
				return n.distance(n.cfg.Name, f.name, f.route.feeder == nil)
			case needed:
				return n.distance(last.name, f.name, f.route.feeder == last) + f.distance
			}
			return n.distance(last.name, f.name, f.route.feeder == last)
		}
		next := slices.MinFunc(followers, func(a, b follower) int {
			if !needed && min(a.rank, b.rank) >= wasLate && max(a.rank, b.rank) <= late {
				return cmp.Compare(a.route.demotedAt, b.route.demotedAt)
			}
			return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(cost(a), cost(b)))
		})
		followers = slices.DeleteFunc(followers, func(f follower) bool { return f == next })
		if next.rank > steady && i == n.membership.Quorum()-1 {
			last = n.relieve(last)
		}
		if next.route.feeder, next.route.needed = last, needed; next.rank <= late {
			last = next.peer
		}
	}
}

// SetApplyTime gives how long the named replica takes to apply a verdict, or 0 if that is not known.
func (n *Node) SetApplyTime(name string, took time.Duration) { n.peer(name).route.applyTime = took }

// relieve returns who feeds those that are catching up, when saves wait for every other follower. That is the last of the chain,
// unless its machine is much slower than its feeder's and links have room for two copies.
func (n *Node) relieve(last *peer) *peer {
	c, before := &n.chain, last.route.feeder
	if before == nil || n.ticks < c.full.until {
		return last
	}
	if quick := before.route.applyTime; quick > 0 && 2*last.route.applyTime > 3*quick && n.ticks >= c.relief.until {
		c.relief.begin(n.ticks)
	}
	if n.ticks < c.relief.until {
		return before
	}
	return last
}
