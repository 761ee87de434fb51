package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A follower that has taken a voucher, and then loses its leader, applies the entry. That leader may have yet to hear of the commit.
// So a read waits until the leader has committed all that it had vouched for when the read began. That is mostly so by the time
// that a majority has confirmed the read.
//
// Reads must also go on while followers cannot write. So when commits stall, the leader withdraws its vouchers. A follower answers
// how far it has taken them, and takes no more of those. A run that has ended cannot answer, so its vouchers stand.

// heldReads are a leader's open reads that may have to wait for a commit.
type heldReads struct {
	// floors has what had been vouched for when each began, by its context, unless that was committed.
	floors map[string]uint64
	// confirmed are those that a majority has confirmed.
	confirmed []raft.ReadState
	// orphaned is the last entry that was vouched for to a run that has ended.
	orphaned entry.Position
}

// vouchedFor returns the last index of this term that a follower may know to be committed by a voucher.
func (n *Node) vouchedFor() uint64 {
	last := n.reads.orphaned
	for _, p := range n.peers {
		last = later(last, p.vouchedTo)
	}
	if last.Term != n.state.Term {
		return 0
	}
	return last.Index
}

func (n *Node) beginRead(context []byte) {
	floor := n.vouchedFor()
	if floor <= n.commit {
		return
	}
	if n.reads.floors == nil {
		n.reads.floors = map[string]uint64{}
	}
	n.reads.floors[string(context)] = floor
}

// answerReads takes the reads that Raft has just confirmed, and answers all that need wait no longer.
func (n *Node) answerReads(confirmed []raft.ReadState) {
	r := &n.reads
	r.confirmed = slices.DeleteFunc(append(r.confirmed, confirmed...), func(read raft.ReadState) bool {
		floor := r.floors[string(read.RequestCtx)]
		if floor > n.commit && n.role == raft.StateLeader {
			floor = min(floor, n.vouchedFor())
		}
		if floor > n.commit {
			return false
		}
		delete(r.floors, string(read.RequestCtx))
		read.Index = max(read.Index, floor)
		n.out.Reads = append(n.out.Reads, read)
		return true
	})
	if n.role != raft.StateLeader {
		r.floors, r.confirmed = nil, nil
	}
}

// commitsStall reports whether an entry of this leader's has waited far longer than a commit takes.
func (n *Node) commitsStall() bool {
	wait := lagTicks + n.roundTripTicks
	return n.ticks > n.ledAt+wait && n.commit < n.ago(wait).last
}

// withdrawVouchers is for a leader's tick. A withdrawal is a request for a note that is marked as a refusal.
func (n *Node) withdrawVouchers() {
	if !n.commitsStall() {
		return
	}
	for _, replica := range n.membership.Replicas {
		if p := n.peer(replica.Name); p.vouchedTo.Term == n.state.Term && p.vouchedTo.Index > n.commit && n.maySend(p) {
			p.askedToNote = entry.Position{}
			withdrawal := &raftpb.Message{Term: new(n.state.Term), Commit: new(p.vouchedTo.Index), Reject: new(true)}
			n.send(p, Message{kind: kindNote, token: p.got, raft: withdrawal})
		}
	}
}

// hearWithdrawal takes one of the present term, for the vouchers up to an entry, or a follower's answer to it.
func (n *Node) hearWithdrawal(p *peer, m Message, upTo entry.Position) {
	if m.kind == kindNoted {
		if covers(upTo, p.vouchedTo) {
			p.vouchedTo.Index = min(p.vouchedTo.Index, m.raft.GetIndex())
			n.answerReads(nil)
		}
		return
	}
	n.vouching.withdrawn = later(n.vouching.withdrawn, upTo)
	var taken uint64
	if known := n.attestation.known; known.Term == upTo.Term {
		taken = known.Index
	}
	if n.maySend(p) {
		answer := &raftpb.Message{Term: &upTo.Term, Commit: &upTo.Index, Reject: new(true), Index: &taken}
		n.send(p, Message{kind: kindNoted, token: p.got, raft: answer})
	}
}
