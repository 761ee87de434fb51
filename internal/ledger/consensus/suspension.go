package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"regioncheck/internal/ledger/entry"
)

// A start must hear from every voter that can have made a quorum with its earlier runs, so one dead voter would make it wait
// for ever. The leader therefore records in the membership that a silent voter is suspended, and reinstates it once it is heard.
// A suspended voter still counts in the size of a quorum, and is never part of one. The voters that are left are active.
//
// The rules:
//
//  1. A quorum is a majority of all the voters, so any two still overlap. At least that many stay active.
//  2. A replica stops counting a voter's votes and acknowledgements, even its own, as soon as the suspension is in its log.
//     It counts them again only once it has applied the reinstatement.
//  3. A round of recovery does without the suspended voters of a committed view, if it knew that view before it asked,
//     and no answer shows a later change of members other than a further suspension.
//  4. A suspension ends with its history, so that a force can go on with any majority.
//  5. A suspended voter may win a term, but commits nothing in it. It passes its log on to the active voters, and resigns.
//
// The invariant is that of every recovery: once a round has closed, each entry that is ever committed on an acknowledgement of
// an earlier run is at or behind the floor. Let C be the view by which the round does without some voters.
//
// What was committed before the round is covered. Whoever has committed C or anything after it, or has won an election since, had C
// in its log. So by rule 2 it used a quorum of C's active voters, unless it had applied a later change, and the first such change
// was itself committed by one of those quorums. Only a minority of the disks are old or empty, so each such quorum has a voter that
// forgot nothing, and the round hears it. Its answer covers the term and the entry, or else shows the change.
//
// Nothing is committed on that acknowledgement later. A leader that the round hears drops it. One that C suspends is not heard, but:
//
//   - If its log lacks C, a majority has voted in C's later term. An acknowledgement from before such a vote is in that term's
//     log, unless it was forgotten in an earlier restart, and the invariant of that earlier round applies.
//   - If it has C, it counts no acknowledgement that comes before it has applied a reinstatement, by rule 5.
//   - Another leader has then committed that, and too late for the round to see it. A leader learns of no commit but its own,
//     so its term began after the earlier run had ended, and that run has acknowledged nothing in it.
//
// No step needs a clock, or an order among runs. model_test.go checks the rules in every state of a small ledger.
//
// The price is that a suspended voter cannot stand in for an active one that fails before it has been reinstated. If it could, an
// old disk and the failed voter would later look just like a ledger that had lost power.

const (
	// A voter is suspended once no replica has seen it work for silenceTicks, or for deathTicks if it has closed its connection.
	silenceTicks, deathTicks = 160, 8
	// A replica tells the others that a voter works for vouchTicks after it has seen so.
	vouchTicks = 3 * greetTicks
)

// liveness is what a replica knows of whether a peer works. It decides when to suspend, and nothing that is saved depends on it.
type liveness struct {
	// seenAt is the tick of the last answer that showed it at work, and vouchedAt the last at which another replica said so. Tick 0 is never.
	seenAt, vouchedAt int
	// closed says that it has closed its connection since.
	closed bool
	// followedAt is the tick at which it last answered a heartbeat of this replica's.
	followedAt int
	// holds is the last entry that it has acknowledged to this replica as a suspended leader.
	holds entry.Position
}

// diskWork follows a replica's own writes.
type diskWork struct {
	writing int // how many have been handed out, and are not done
	movedAt int // the tick at which one was last done, or the disk was last idle
}

func (d *diskWork) begin(now int) {
	if d.writing == 0 {
		d.movedAt = now
	}
	d.writing++
}

func (d *diskWork) finish(now int) {
	d.writing--
	d.movedAt = now
}

// stalled reports whether the disk has work, and has finished none of late.
func (n *Node) stalled() bool { return n.disk.writing > 0 && n.ticks-n.disk.movedAt > vouchTicks }

// suspended reports whether this replica must not count the named voter. That is rules 2 and 4.
func (n *Node) suspended(name string) bool {
	suspends := func(membership entry.Membership) bool {
		return membership.Suspends(name) && membership.At.History() == entry.HistoryOf(n.state.Term)
	}
	return suspends(n.membership) || slices.ContainsFunc(n.pending, suspends)
}

// active names the voters that this replica counts.
func (n *Node) active() []string { return slices.DeleteFunc(n.membership.Voters(), n.suspended) }

// makesQuorum reports whether so many other active voters are a quorum, with this replica if it counts.
func (n *Node) makesQuorum(others int) bool {
	if !n.suspended(n.cfg.Name) {
		others++
	}
	return others >= n.membership.Quorum()
}

// addsToQuorum reports whether Raft would count a message toward a commit, an election, a read or a leader's lease.
func addsToQuorum(m *raftpb.Message) bool { return raft.IsResponseMsg(m.GetType()) }

// notePending follows the changes of members in the part of the log that is not applied. The entry replaces any from its index on.
func (n *Node) notePending(e *raftpb.Entry) {
	n.pending = slices.DeleteFunc(n.pending, func(m entry.Membership) bool { return m.At.Index >= e.GetIndex() })
	latest := n.membership
	if len(n.pending) > 0 {
		latest = n.pending[len(n.pending)-1]
	}
	if next := latest.After(e); next.Version != latest.Version {
		n.pending = append(n.pending, next)
	}
}

// dropApplied follows a new membership.
func (n *Node) dropApplied() {
	n.pending = slices.DeleteFunc(n.pending, func(m entry.Membership) bool { return m.Version <= n.membership.Version })
}

// widening returns the version of the last change in the log that is not applied and does more than suspend, or 0.
func (n *Node) widening() (version uint64) {
	before := n.membership
	for _, next := range n.pending {
		if !next.OnlySuspends(before) {
			version = next.Version
		}
		before = next
	}
	return version
}

// excused names the voters that the open round need not hear. That is rule 3.
func (n *Node) excused() []string {
	outruns := func(a standing) bool { return a.widening > n.known.Version || n.forcedSince(a.term) }
	if outruns(standing{widening: n.widening(), term: n.state.Term}) {
		return nil
	}
	for _, a := range n.recovery.answers {
		if outruns(a) {
			return nil
		}
	}
	return n.known.Suspended()
}

// askedTooEarly reports whether the open round's answers may be from before a suspension was committed.
func (n *Node) askedTooEarly() bool {
	return len(n.known.Suspended()) > 0 && !n.known.Same(n.recovery.view)
}

// noteWork takes a peer's answer. One whose log is damaged, or whose disk finishes none of its writes, is as good as silent.
func (n *Node) noteWork(p *peer, m Message) {
	a := m.standing
	if !a.stalled && !a.damaged {
		p.liveness.seenAt, p.liveness.closed = n.ticks, false
	}
	for i, replica := range m.view.Replicas {
		if a.sees>>i&1 == 1 && !n.suspended(p.name) {
			n.peer(replica.Name).liveness.vouchedAt = n.ticks
		}
	}
}

// sees reports whether this replica has just seen the named one work.
func (n *Node) sees(name string) bool {
	l := n.peer(name).liveness
	return l.seenAt > 0 && n.ticks-l.seenAt < vouchTicks && !l.closed
}

// seen has a bit for each replica of the known view that this one sees.
func (n *Node) seen() (bits uint64) {
	for i, replica := range n.known.Replicas {
		if n.sees(replica.Name) {
			bits |= 1 << i
		}
	}
	return bits
}

// silence counts the ticks since any replica saw the named one work. A voter that only the leader cannot reach keeps its vote,
// since the next leader may need it.
func (n *Node) silence(name string) int {
	if name == n.cfg.Name {
		return 0
	}
	l := n.peer(name).liveness
	return n.ticks - max(l.seenAt, l.vouchedAt)
}

func (n *Node) isGone(name string) bool {
	if n.peer(name).liveness.closed && n.silence(name) >= deathTicks+n.roundTripTicks+n.peer(name).graceTicks {
		return true
	}
	return n.silence(name) >= silenceTicks>>n.cfg.hasten
}

func (n *Node) isBack(name string) bool {
	return n.silence(name) < min(greetTicks, n.ticks) && !n.isGone(name)
}

// seesQuorum reports whether the active voters that work could commit or elect.
func (n *Node) seesQuorum() bool {
	unseen := func(name string) bool { return !n.sees(name) }
	return n.makesQuorum(len(slices.DeleteFunc(n.active(), unseen)))
}

// quorumKeepsUp reports whether this leader could commit a change of members at once. A voter that it merely sees may still be
// recovering or far behind, and a start that finds the change in a log must wait for the suspended voters too.
func (n *Node) quorumKeepsUp() bool {
	lags := func(name string) bool { return !n.sees(name) || !n.keepsUp(name, behindTicks) }
	return n.makesQuorum(len(slices.DeleteFunc(n.active(), lags)))
}

// tickSuspension has the leader reinstate the voters that are back, or else suspend those that are gone.
func (n *Node) tickSuspension() {
	if !n.suspends() || n.applied < max(n.ledFrom, n.membershipIndex) {
		return
	}
	back := slices.DeleteFunc(n.membership.Suspended(), func(name string) bool { return !n.isBack(name) })
	gone := slices.DeleteFunc(n.active(), func(name string) bool { return !n.isGone(name) })
	switch {
	case len(back)+len(gone) == 0:
		n.trial = entry.Position{}
	case !n.seesQuorum(): // The change would not commit, and would bind this replica meanwhile.
		n.trial = entry.Position{}
	case len(back) > 0:
		n.trial = entry.Position{}
		if n.quorumKeepsUp() {
			_, _ = n.ProposeMembership(n.membership.Reinstate(back)) // tried again on the next tick
		}
	default:
		n.suspendAfterTrial(gone)
	}
}

// suspendAfterTrial waits until the other voters have shown that they can commit. One that answers may be hours behind, or have
// a full disk. A suspension would then stop the ledger for that long, even if the voters that are gone came back at once.
func (n *Node) suspendAfterTrial(gone []string) {
	if n.trial.Term != n.state.Term {
		n.trial = n.last
	}
	var holders int
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		counts := func(name string) bool { return entry.RaftID(name) == id && !slices.Contains(gone, name) }
		if id != n.id && p.Match >= n.trial.Index && slices.ContainsFunc(n.active(), counts) {
			holders++
		}
	})
	if n.makesQuorum(holders) {
		n.trial = entry.Position{}
		_, _ = n.ProposeMembership(n.membership.Suspend(gone)) // tried again on a later tick
	}
}

func (n *Node) suspends() bool { return n.cfg.Suspending != nil && n.cfg.Suspending() }

// SuspensionDue reports whether a voter has fallen silent, and the leader will suspend it if that lasts.
// A replica that stopped now might then wait for that voter at its next start.
func (n *Node) SuspensionDue() bool {
	failing := func(name string) bool {
		return !n.membership.Suspends(name) && (n.silence(name) >= vouchTicks || n.peer(name).liveness.closed)
	}
	return n.suspends() && n.leader != raft.None && n.seesQuorum() && slices.ContainsFunc(n.membership.Voters(), failing)
}

// hasKnownMembers reports whether the canvassed log that ends at best has the known view's members. A force may go on from that log
// though it lacks later suspensions, as a suspended voter's does.
func (n *Node) hasKnownMembers(best entry.Position) bool {
	logs := append(slices.Collect(maps.Values(n.canvassed())), standing{last: n.last, members: n.membership.Digest()})
	return slices.ContainsFunc(logs, func(a standing) bool {
		return a.last == best && a.members == n.known.Digest() && !n.known.History.Replaces(best.History())
	})
}

// irreplaceable names the silent active voters, if there is no leader because only suspended ones could make up a majority.
func (n *Node) irreplaceable() []string {
	present := func(name string) bool { return name == n.cfg.Name || n.ticks-n.peer(name).liveness.seenAt < heardTicks }
	absent := slices.DeleteFunc(n.membership.Voters(), present)
	absentActive := slices.DeleteFunc(n.active(), present)
	quorum := n.membership.Quorum()
	if n.leader != raft.None || len(n.membership.Voters())-len(absent) < quorum || len(n.active())-len(absentActive) >= quorum {
		return nil
	}
	return absentActive
}
