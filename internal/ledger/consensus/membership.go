package consensus

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"regioncheck/internal/ledger/entry"
)

// keepsUpWithin is how many entries a follower may be behind and count as at the end of the log, however old they are.
const keepsUpWithin = 64

// ErrNoQuorum refuses a membership in which too many of the voters are suspended.
var ErrNoQuorum = errors.New("too few voters would be left to make a majority")

// ProposeMembership proposes the next membership, which must differ from the current one
// in a single replica, or only in who is suspended. It has no effect while another change is on its way.
func (n *Node) ProposeMembership(next entry.Membership) (entry.Position, error) {
	if !next.CanCommit() {
		return entry.Position{}, ErrNoQuorum
	}
	if len(next.Suspended()) > 0 && n.applied < n.ledFrom { // It may carry over the suspensions of an earlier history.
		return entry.Position{}, ErrNotLeader
	}
	return n.propose(func() error { return n.raft.ProposeConfChange(next.Change()) })
}

// growing reports whether a sole voter has yet to apply a change of members. It adds nothing to its log meanwhile. Raft
// would commit that on one disk, and a recovery counts on each of two voters having all that follows a promotion.
func (n *Node) growing() bool {
	return n.alone(n.membership) && min(n.membershipIndex, n.last.Index) > n.applied
}

// promote gives a vote to a learner that has caught up.
func (n *Node) promote() {
	if n.ticks%quorumTicks != 0 {
		return
	}
	if len(n.membership.Suspended()) > 0 && !n.suspender.quorumKeepsUp() {
		return // The change would not commit, and would make the next start wait for the suspended voters.
	}
	for _, replica := range n.membership.Replicas {
		if replica.Learner && n.peer(replica.Name).whole && n.keepsUp(replica.Name, behindTicks) && !n.waitsForRemoval(replica.Name) {
			replica.Learner = false
			_, _ = n.ProposeMembership(n.membership.With(replica)) // tried again on a later tick
			return
		}
	}
}

// waitsForRemoval reports whether a learner is a spare that gets no vote until the voter that is gone has been removed.
// Its vote would raise the quorum meanwhile, so that its own death would stop the ledger.
func (n *Node) waitsForRemoval(learner string) bool {
	voters := n.membership.Voters()
	gone := func(name string) bool { return n.suspended(name) || n.detector.isGone(name) }
	return n.peer(learner).spare && len(voters)%2 == 1 && slices.ContainsFunc(voters, gone)
}

// keepsUp reports whether the leader sees the named replica at the end of the log. A far one is many entries
// behind while the ledger is busy, so it also does if it has all that was committed some ticks ago.
func (n *Node) keepsUp(name string, ticks int) (ok bool) {
	since := n.peer(name).pace.hasAllOf
	recent := since > n.ledAt && n.ticks-since <= ticks
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == entry.RaftID(name) {
			ok = p.State == tracker.StateReplicate && p.Match > 0 && (recent || p.Match+keepsUpWithin >= n.commit)
		}
	})
	return ok
}

func (n *Node) matchOf(name string) (match uint64) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == entry.RaftID(name) {
			match = p.Match
		}
	})
	return match
}

// commitKnownMembership applies a membership that a peer has applied. Without it, a learner
// that missed its promotion could hold the only log that may win an election.
func (n *Node) commitKnownMembership() {
	at := n.known.At
	if n.crossing(n.state.Term) && !slices.Contains(n.membership.Voters(), n.cfg.Name) {
		at = n.fingerprint(min(n.confirmed(), n.readable())).Position // The force may have gone on without that entry, and keeps these.
	}
	if n.couldCommit(at) {
		n.commitUpTo(at.Index)
	}
}

// gaveUp reports whether this log has gone on without a view's entry. Releases 0.6.0 and 0.7.0 could give up a change of members
// that an old disk had lost. A replica that was absent then still has that view with its credentials, and tells of it.
func (n *Node) gaveUp(view entry.View) bool {
	if view.History != n.last.History() || view.Version <= n.membership.Version || n.membership.Version == 0 || n.holds(view.At) {
		return false
	}
	if n.alone(n.membership) { // It makes later terms by itself, even on a disk from before the cluster grew.
		return false
	}
	return view.At.Term < n.fingerprint(min(n.applied, n.durable.Index)).Term
}

// dropGivenUpView keeps the replica from waiting for ever for that entry.
func (n *Node) dropGivenUpView() {
	if n.gaveUp(n.known) {
		n.known = entry.View{History: n.known.History, Membership: n.membership}
	}
}

// forcedSince reports whether the term is of a force that came after a view, and may have lost it.
func forcedSince(view entry.View, term uint64) bool {
	return entry.HistoryOf(term).Replaces(view.History)
}

// outdated reports whether the log lacks what the known view shows to be committed. Such a
// replica must not lead, even if by its own membership it needs no other's vote.
func (n *Node) outdated() bool {
	if forcedSince(n.known, n.state.Term) || n.cfg.skipRecovery {
		return false
	}
	return n.known.History.Replaces(n.last.History()) || n.known.Version > n.membership.Version && !n.holds(n.known.At)
}

// adoptMembership tells Raft of an applied membership. Only the first membership and a restore
// change several replicas, and those entries were written without a leader.
func (n *Node) adoptMembership(next entry.Membership) {
	for _, replica := range next.Replicas {
		if old, ok := n.membership.Replica(replica.Name); !ok || old.Learner != replica.Learner {
			n.changeRaft(addition(replica), entry.RaftID(replica.Name))
		}
	}
	for _, replica := range n.membership.Replicas {
		if _, ok := next.Replica(replica.Name); !ok {
			n.changeRaft(raftpb.ConfChangeRemoveNode, entry.RaftID(replica.Name))
		}
	}
}

func addition(replica entry.Replica) raftpb.ConfChangeType {
	if replica.Learner {
		return raftpb.ConfChangeAddLearnerNode
	}
	return raftpb.ConfChangeAddNode
}

func (n *Node) changeRaft(change raftpb.ConfChangeType, id uint64) {
	n.raft.ApplyConfChange(&raftpb.ConfChange{Type: &change, NodeId: &id})
}
