package consensus

import "go.etcd.io/raft/v3"

// When a zone is lost, saves wait for every follower that is left. So the leader keeps each within brakeTicks, by holding
// proposals back, which admission takes for a queue. It lets go of one that would cost more than a quarter of the rate, as if that were dead.

const brakeTicks = 20

// A tether is how far the log may run ahead of a follower. It is zero once that has been let go, until it is current again.
type tether struct {
	entries uint64
	bytes   int // that were usual in a tick, when it was last current
}

func (n *Node) tickBrake(followers []follower) {
	for _, f := range followers {
		switch t := &f.route.tether; {
		case f.rank >= silent || !n.heavy():
			*t = tether{}
		case !n.lags(f.peer):
			*t = tether{n.last.Index - n.ago(brakeTicks).last, n.growth.usual}
		case 4*n.growth.usual < 3*t.bytes:
			*t = tether{}
		}
	}
}

// Brakes reports whether saves are to wait for a follower that is falling behind.
func (n *Node) Brakes() bool {
	for _, name := range n.membership.Voters() {
		p := n.peer(name)
		if t := p.route.tether; n.role == raft.StateLeader && t.entries > 0 && n.last.Index-p.route.match > t.entries && n.lags(p) {
			return true
		}
	}
	return false
}
