package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
)

// The follower that completes a majority could know of the commit a round trip before the leader tells it. So once an entry of
// the leader's term lacks only one disk, the leader sends a voucher, which names the followers that have acknowledged it.
// Whoever else has written the entry then knows that it is committed, and notes that at once. The leader commits and counts
// notes as it does without vouchers, and asks again at its next tick, so a lost voucher costs only time.
//
// The note must be true, although the others' disks may be lost while the voucher is on its way. A leader is safe from that because
// it drops the acknowledgements of a run that has ended. So a voucher names the runs, and counts only while its receiver knows no others:
//
//   - A replica that recovers by this leader gets a floor at or past the entry, which the leader has written.
//   - One that recovers by all the voters hears the receiver. If that has taken the voucher, it reports the entry. If not, it has
//     now met the new run, and never takes it. The session does the same for the leader's own run.
//   - One that recovers by a later leader finds the entry there. That leader's voters include one that the voucher counts, and the
//     receiver takes a voucher only in its term.
//
// No voucher is sent while a change of members is in the log and not applied, or while a voter that it would count is suspended.
// A later change, after which a recovery need not hear the receiver, commits the entry with itself.
//
// vouched_reads.go keeps reads from missing an entry that only such a follower knows to be committed.

// mostVouchers bounds those that wait for a follower's disk.
const mostVouchers = 64

type vouching struct {
	// waiting are the vouchers whose entries a follower has yet to write.
	waiting []Message
	// withdrawn is the last entry for which it takes no more vouchers.
	withdrawn entry.Position
}

// vouch sends a voucher to each follower that saves wait for, and that could complete a majority. Others get their entries too late for that.
func (n *Node) vouch() {
	needed := n.membership.Quorum() - 2
	if n.durable.Term != n.state.Term || n.durable.Index <= n.commit || n.membershipIndex > n.applied || needed < 0 ||
		n.suspended(n.cfg.Name) || n.commitsStall() {
		return
	}
	var voters []*peer
	for _, name := range n.active() {
		if name != n.cfg.Name {
			voters = append(voters, n.peer(name))
		}
	}
	if len(voters) <= needed {
		return
	}
	slices.SortStableFunc(voters, func(a, b *peer) int { return cmp.Compare(b.route.match, a.route.match) })
	index := n.durable.Index
	for _, holder := range voters[:needed] {
		index = min(index, holder.route.match)
	}
	if index < n.ledFrom || index <= n.commit {
		return
	}
	at := entry.Position{Term: n.state.Term, Index: index}
	for _, p := range voters[needed:] {
		if p.stream != nil && p.stream.haste == prompt && n.ticks < p.silentAt && n.maySend(p) && !covers(p.askedToNote, at) {
			p.askedToNote, p.vouchedTo = at, later(p.vouchedTo, at)
			n.send(p, Message{kind: kindNote, token: p.got, raft: voucher(at, voters[:needed])})
		}
	}
}

// A voucher is a request for a note that has a context: the number of holders, and each one's Raft id and run.
func voucher(at entry.Position, holders []*peer) *raftpb.Message {
	context := codec.AppendUvarints(nil, uint64(len(holders)))
	for _, holder := range holders {
		context = codec.AppendUvarints(context, entry.RaftID(holder.name), holder.run)
	}
	return &raftpb.Message{Term: &at.Term, Commit: &at.Index, Context: context}
}

func isVoucher(m Message) bool { return len(m.raft.GetContext()) > 0 }

func (n *Node) keepVoucher(m Message) {
	if v := &n.vouching; len(v.waiting) < mostVouchers {
		v.waiting = append(v.waiting, m)
	}
}

// takeVouchers notes the commits that vouchers prove, and keeps those whose entries have yet to be written.
func (n *Node) takeVouchers() {
	n.vouching.waiting = slices.DeleteFunc(n.vouching.waiting, func(m Message) bool {
		at := entry.Position{Term: m.raft.GetTerm(), Index: m.raft.GetCommit()}
		if !n.stillGood(m) {
			return true
		}
		// The source is as far as this log has been compared with the leader's.
		written := n.sourceLeads() && at.Index <= n.source.last && n.holds(at)
		if written {
			n.noteCommit(at)
		}
		return written
	})
}

// stillGood reports whether a voucher is of this replica's leader and term, and whether every run that it counts is the current one.
func (n *Node) stillGood(m Message) bool {
	leader := n.peers[n.leader]
	if n.role != raft.StateFollower || leader == nil || m.token != leader.gave || m.raft.GetTerm() != n.state.Term {
		return false
	}
	if covers(n.vouching.withdrawn, entry.Position{Term: m.raft.GetTerm(), Index: m.raft.GetCommit()}) {
		return false
	}
	r := codec.NewReader(m.raft.GetContext())
	for range r.Below(len(n.membership.Replicas)) {
		holder, run := n.peers[r.Uvarint()], r.Uvarint()
		r.Require(holder != nil && run != 0 && holder.run == run)
	}
	return r.Close() == nil
}
