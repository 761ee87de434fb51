package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// This is rule 5 of suspension.go. A suspended voter can have the only whole log, so it must be able to win a term. But a start need
// not hear it, so it cannot know which of its acknowledgements have been forgotten. It uses its term only to copy that log.

// mustNotCommit reports whether an acknowledgement is to be kept from Raft, which commits only by entries of the leader's own term.
// A suspended leader takes no proposal, so whoever has one of those needs nothing more.
func (n *Node) mustNotCommit(m *raftpb.Message) bool {
	return n.role == raft.StateLeader && n.suspended(n.cfg.Name) && m.GetTerm() == n.state.Term && !m.GetReject() && m.GetIndex() >= n.ledFrom
}

func (n *Node) noteHolder(m *raftpb.Message) {
	if p := n.member(m.GetFrom()); p != nil {
		p.holds = later(p.holds, entry.Position{Term: m.GetTerm(), Index: m.GetIndex()})
	}
}

// tickSuspendedLeader resigns once an active voter could commit at once, or when too few follow.
func (n *Node) tickSuspendedLeader() {
	heirs := slices.DeleteFunc(n.succession(), func(name string) bool { return n.peer(name).holds != n.last })
	switch {
	case n.makesQuorum(len(heirs)):
		n.callToLead(heirs[0])
	case n.followedByQuorum(): // Raft counts the leader itself when it checks for a majority.
		return
	}
	n.raiseTerm(n.state.Term + 1)
}

// callToLead spares the heir the wait for this leader's lease to end.
func (n *Node) callToLead(heir string) {
	n.sendRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(n.id), To: new(entry.RaftID(heir)), Term: new(n.state.Term)})
}

// followedByQuorum reports whether enough active voters answer this leader's heartbeats, or may yet.
// They may be too far behind to commit, and a new term would make them fetch their snapshots again.
func (n *Node) followedByQuorum() bool {
	absent := func(name string) bool {
		return n.ticks-max(n.ledAt, n.peer(name).followedAt) > 2*quorumTicks+n.votingDelay()
	}
	return n.makesQuorum(len(slices.DeleteFunc(n.active(), absent)))
}
