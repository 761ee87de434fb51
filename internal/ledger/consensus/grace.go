package consensus

import "time"

// Grace only puts elections off, so nothing that is saved or read depends on it.

// SetGrace says how much longer than usual the named replica may be silent, because the way to it is congested.
func (n *Node) SetGrace(name string, grace time.Duration) {
	n.peer(name).graceTicks = int(grace / TickEvery)
}

// excusesLeader reports whether this tick of the leader's silence is not to be counted.
func (n *Node) excusesLeader() bool {
	leader := n.peers[n.leader]
	if leader == nil || n.election.excused >= leader.graceTicks {
		return false
	}
	n.election.excused++
	return true
}

// excusesMajority reports whether a leader is to leave out this tick of Raft's. If every majority needs a follower that has
// grace, it leaves out every other one, and so gives them twice as long to answer.
func (n *Node) excusesMajority() bool {
	prompt := 0
	for _, name := range n.membership.Voters() {
		if p := n.peer(name); name == n.cfg.Name || p.graceTicks == 0 {
			prompt++
		}
	}
	return prompt < n.membership.Quorum() && n.ticks%2 == 0
}
