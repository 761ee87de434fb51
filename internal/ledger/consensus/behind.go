package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"regioncheck/internal/ledger/entry"
)

// behindTicks, beyond a round trip, is how long a follower may take to answer with what has been committed.
// It is a time, since a quiet ledger takes hours to leave a follower that is cut off many entries behind.
const behindTicks = 20

// pace is how a follower keeps up with this node, while this node leads. It decides nothing in Raft.
type pace struct {
	// goal is what was committed at the tick keptAt, when the follower had reached the goal before. Tick 0 is never.
	goal   uint64
	keptAt int
	// hasAllOf is the keptAt before that: it has all that was committed then.
	hasAllOf int
}

// notePace follows an answer to a heartbeat or an append, which shows that messages get there and back.
func (n *Node) notePace(p *peer) {
	if n.role != raft.StateLeader || p.pace.keptAt == n.ticks {
		return
	}
	follower := entry.RaftID(p.name)
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == follower && progress.Match >= p.pace.goal {
			p.pace = pace{goal: n.commit, keptAt: n.ticks, hasAllOf: p.pace.keptAt}
		}
	})
}

// Behind names the voters that this node, if it leads, could not commit with now: they are cut off from it in either
// direction, or do not write what it sends.
func (n *Node) Behind() (names []string) {
	if n.role != raft.StateLeader {
		return nil
	}
	for _, name := range n.membership.Voters() {
		p := n.peers[entry.RaftID(name)]
		if name != n.cfg.Name && (p == nil || p.pace.keptAt == 0 || n.ticks > p.pace.keptAt+behindTicks+n.roundTripTicks) {
			names = append(names, name)
		}
	}
	return names
}

// blocksAMajority reports whether this leader has long been unable to commit, while enough other voters work to do so without it.
// Those that it reaches stay loyal, and Raft is content, though a disk among them hangs.
func (n *Node) blocksAMajority() bool {
	if n.ticks < n.ledAt+slowTicks || n.commit >= n.ago(slowTicks).last || n.commit > n.ago(slowTicks).commit {
		return false
	}
	working := slices.DeleteFunc(n.active(), func(name string) bool { return name == n.cfg.Name || !n.detector.works(name) })
	reached := len(slices.DeleteFunc(slices.Clone(working), func(name string) bool { return !n.detector.sees(name) }))
	if !n.disk.stalled(n.ticks) {
		reached++
	}
	return reached < n.membership.Quorum() && len(working) >= n.membership.Quorum()
}
