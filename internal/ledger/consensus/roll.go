package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"regioncheck/internal/ledger/entry"
)

// promoteWithin is how many entries a learner may be behind and still get its vote.
const promoteWithin = 64

// ProposeRoll proposes the next roll, which must differ from the current one
// in a single seat. It has no effect while another change is on its way.
func (n *Node) ProposeRoll(next entry.Roll) (entry.Position, error) {
	return n.proposed(n.raft.ProposeConfChange(next.Change()))
}

// promote gives a vote to a learner that has caught up.
func (n *Node) promote() {
	if n.ticks%quorumTicks != 0 {
		return
	}
	for _, seat := range n.roll.Seats {
		if seat.Learner && n.peer(seat.Name).whole && n.keepsUp(seat.Name) {
			seat.Learner = false
			_, _ = n.ProposeRoll(n.roll.With(seat)) // tried again on a later tick
			return
		}
	}
}

// keepsUp reports whether the leader sees the named replica at the end of the log.
func (n *Node) keepsUp(name string) (ok bool) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == entry.RaftID(name) {
			ok = p.State == tracker.StateReplicate && p.Match+promoteWithin >= n.commit
		}
	})
	return ok
}

// commitKnownRoll applies a roll that a peer has applied. Without it, a learner
// that missed its promotion could hold the only log that may win an election.
func (n *Node) commitKnownRoll() {
	if at := n.known.At; n.leader == raft.None && at.Index > n.commit && n.holds(at) {
		n.stepAsLeader(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Commit: &at.Index})
	}
}

// forcedSince reports whether the term is of a force that came after the known view, and may have lost it.
func (n *Node) forcedSince(term uint64) bool { return entry.HistoryOf(term).Replaces(n.known.History) }

// outdated reports whether the log lacks what the known view shows to be committed. Such a
// replica must not lead, even if by its own roll it needs no other's vote.
func (n *Node) outdated() bool {
	if n.forcedSince(n.state.Term) || n.cfg.skipRecovery {
		return false
	}
	return n.known.History.Replaces(n.last.History()) || n.known.Version > n.roll.Version && !n.holds(n.known.At)
}

// adoptRoll tells Raft of an applied roll. Only the first roll and a restore
// change several seats, and those entries were written without a leader.
func (n *Node) adoptRoll(next entry.Roll) {
	for _, seat := range next.Seats {
		if old, ok := n.roll.Seat(seat.Name); !ok || old.Learner != seat.Learner {
			n.changeRaft(addition(seat), entry.RaftID(seat.Name))
		}
	}
	for _, seat := range n.roll.Seats {
		if _, ok := next.Seat(seat.Name); !ok {
			n.changeRaft(raftpb.ConfChangeRemoveNode, entry.RaftID(seat.Name))
		}
	}
	n.roll = next
}

func addition(seat entry.Seat) raftpb.ConfChangeType {
	if seat.Learner {
		return raftpb.ConfChangeAddLearnerNode
	}
	return raftpb.ConfChangeAddNode
}

func (n *Node) changeRaft(change raftpb.ConfChangeType, id uint64) {
	n.raft.ApplyConfChange(&raftpb.ConfChange{Type: &change, NodeId: &id})
}
