package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"regioncheck/internal/ledger/entry"
)

// A leader hands over after stuckTicks in which it has applied nothing of what is committed. If that is because only its
// followers have written it, it waits no longer than they would for a frozen leader, unless it has only just been elected.
const stuckTicks, newTicks = 20, 80

// longWrite is how many usual writes one may take that begins a segment or changes the catalog, with the one before it.
const longWrite = 6

func (n *Node) holdsSavesUp() bool {
	patience := stuckTicks
	if n.durable.Index < n.commit && n.applied >= n.durable.Index && n.ticks >= n.ledAt+newTicks {
		patience = leastLease
	}
	return n.ticks-n.appliedAt >= patience+longWrite*max(n.election.writeTicks, n.slowCommit())
}

// slowCommit returns the most ticks, beyond a round trip, for which entries have lately waited with none committed, unless that is
// less than doubtTicks. The followers' disks are then slow too. That shows at their first such write, long before
// their usual times have risen.
func (n *Node) slowCommit() int {
	longest, stood := 0, 0
	for ticks := range slowTicks {
		then := n.ago(ticks)
		if then.last > then.commit && then.commit == n.ago(ticks+1).commit {
			stood++
		} else {
			stood = 0
		}
		longest = max(longest, stood)
	}
	if longest-n.roundTripTicks < doubtTicks {
		return 0
	}
	return longest - n.roundTripTicks
}

// HandOver asks the first heir that has written all that is committed, or else the most advanced follower, to lead.
// It reports whether there is one.
func (n *Node) HandOver() bool {
	if n.role != raft.StateLeader {
		return false
	}
	if slices.ContainsFunc(n.heirs, func(name string) bool { return n.peer(name).route.match >= n.commit && n.HandOverTo(name) }) {
		return true
	}
	var heir, match uint64
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id != n.id && !p.IsLearner && !n.suspended(n.member(id).name) && p.State == tracker.StateReplicate && p.Match > match {
			heir, match = id, p.Match
		}
	})
	return n.transfer(heir)
}

// HandOverTo asks the named voter to lead, and reports whether it is far enough to be asked.
func (n *Node) HandOverTo(name string) bool {
	return n.role == raft.StateLeader && name != n.cfg.Name && slices.Contains(n.active(), name) && n.keepsUp(name, 2*n.roundTripTicks) && n.transfer(entry.RaftID(name))
}

func (n *Node) transfer(heir uint64) bool {
	if heir != raft.None {
		n.raft.TransferLeader(heir)
		n.drain()
	}
	return heir != raft.None
}
