package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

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

// addsToQuorum reports whether Raft would count a message toward a commit, an election, a read or a leader's lease.
func addsToQuorum(m *raftpb.Message) bool { return raft.IsResponseMsg(m.GetType()) }

// followers is what a leader knows of the others' logs.
type followers interface {
	keepsUp(name string, ticks int) bool
	// matchOf returns the last index that the named replica has acknowledged.
	matchOf(name string) uint64
}

// A suspender chooses whom the leader suspends and reinstates. It proposes nothing that would not commit at once, since a change
// binds the leader as soon as it is in the log. The rules above hold whatever it chooses. It only reads the three that it is given.
type suspender struct {
	members   *members
	detector  *detector
	followers followers

	// trial is the end of this leader's log when it found a voter gone, until it suspends it.
	trial entry.Position
}

// next returns a membership that reinstates the voters that are back, or else suspends those that are gone, if one is due.
// It is given the end of the leader's log.
func (s *suspender) next(last entry.Position) (_ entry.Membership, due bool) {
	current := s.members.membership
	back := slices.DeleteFunc(current.Suspended(), func(name string) bool { return !s.detector.isBack(name) })
	gone := slices.DeleteFunc(s.members.active(), func(name string) bool { return !s.detector.isGone(name) })
	switch {
	case len(back)+len(gone) == 0:
		s.trial = entry.Position{}
	case !s.seesQuorum(): // The change would not commit, and would bind this replica meanwhile.
		s.trial = entry.Position{}
	case len(back) > 0:
		s.trial = entry.Position{}
		if s.quorumKeepsUp() {
			return current.Reinstate(back), true
		}
	case s.passesTrial(gone, last):
		s.trial = entry.Position{}
		return current.Suspend(gone), true
	}
	return current, false
}

// passesTrial reports whether the other voters have shown that they can commit. One that answers may be hours behind, or have
// a full disk. A suspension would then stop the ledger for that long, even if the voters that are gone came back at once.
func (s *suspender) passesTrial(gone []string, last entry.Position) bool {
	if s.trial.Term != s.members.state.Term {
		s.trial = last
	}
	var holders int
	for _, name := range s.members.active() {
		if name != s.members.self && !slices.Contains(gone, name) && s.followers.matchOf(name) >= s.trial.Index {
			holders++
		}
	}
	return s.members.makesQuorum(holders)
}

// seesQuorum reports whether the active voters that work could commit or elect.
func (s *suspender) seesQuorum() bool {
	unseen := func(name string) bool { return !s.detector.sees(name) }
	return s.members.makesQuorum(len(slices.DeleteFunc(s.members.active(), unseen)))
}

// quorumKeepsUp reports whether this leader could commit a change of members at once. A voter that it merely sees may still be
// recovering or far behind, and a start that finds the change in a log must wait for the suspended voters too.
func (s *suspender) quorumKeepsUp() bool {
	lags := func(name string) bool { return !s.detector.sees(name) || !s.followers.keepsUp(name, behindTicks) }
	return s.members.makesQuorum(len(slices.DeleteFunc(s.members.active(), lags)))
}

// foresees reports whether a voter has fallen silent, and a leader would suspend it if that lasted.
func (s *suspender) foresees() bool {
	current := s.members.membership
	failing := func(name string) bool { return !current.Suspends(name) && s.detector.isFailing(name) }
	return s.seesQuorum() && slices.ContainsFunc(current.Voters(), failing)
}

// irreplaceable names the silent active voters, if only suspended ones could make up a majority.
func (s *suspender) irreplaceable() []string {
	absent := slices.DeleteFunc(s.members.membership.Voters(), s.detector.isPresent)
	absentActive := slices.DeleteFunc(s.members.active(), s.detector.isPresent)
	quorum := s.members.membership.Quorum()
	if len(s.members.membership.Voters())-len(absent) < quorum || len(s.members.active())-len(absentActive) >= quorum {
		return nil
	}
	return absentActive
}

func (n *Node) suspends() bool { return n.cfg.Suspending != nil && n.cfg.Suspending() }

func (n *Node) tickSuspension() {
	if !n.suspends() || n.applied < max(n.ledFrom, n.membershipIndex) {
		return
	}
	if next, due := n.suspender.next(n.last); due {
		_, _ = n.ProposeMembership(next) // tried again on a later tick
	}
}

// SuspensionDue reports whether a voter has fallen silent, and the leader will suspend it if that lasts.
// A replica that stopped now might then wait for that voter at its next start.
func (n *Node) SuspensionDue() bool {
	return n.suspends() && n.leader != raft.None && n.suspender.foresees()
}
