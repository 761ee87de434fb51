package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A leader that is cut off keeps verdicts that nobody else has, while the others give their numbers and challenges other verdicts.
// If those others are then put back, its log is the best. The same logs are left if it did commit those verdicts, and only the
// follower that had them was put back. It must drop them in the first case, and keep them in the second.
//
// So a leader notes a commit of verdicts on disk before it applies them, or tells a follower to. When most voters may
// have been put back, it drops those that it has not noted and that no other voter has. The second condition covers an old note.

type stranding struct {
	// term is the last in which this run led. unnoted has the indexes of its entries with verdicts, until their commit is noted.
	term    uint64
	unnoted []uint64
	// asked is the last note that this run has handed out, and noted the last of those that is on disk.
	asked, noted entry.Position
	// held is what Raft has given to apply, from the first entry that waits for a note.
	held []heldApply
	// askedAt is the tick at which a winner first waited to hear where every voter's log ends, or 0.
	askedAt int
}

type heldApply struct {
	message *raftpb.Message
	needs   entry.Position
}

// noting reports whether the last lead's commits are noted. That begins when the cluster version allows it.
func (s *stranding) noting() bool { return s.term != 0 && s.asked.Term == s.term }

func (s *stranding) beginLead(term uint64) { s.term, s.unnoted, s.askedAt = term, nil, 0 }

// upTo counts the unnoted entries at or before an index.
func (s *stranding) upTo(index uint64) int {
	count, _ := slices.BinarySearch(s.unnoted, index+1)
	return count
}

// tellable returns as much of a commit index as a message of the given term may carry.
func (s *stranding) tellable(term, commit uint64) uint64 {
	if s.noting() && term == s.term && len(s.unnoted) > 0 {
		return min(commit, s.unnoted[0]-1)
	}
	return commit
}

// noteProposed is given the entries of each write.
func (n *Node) noteProposed(entries []*raftpb.Entry) {
	s := &n.stranding
	if n.role != raft.StateLeader || len(n.membership.Replicas) == 1 {
		return
	}
	for _, e := range entries {
		if e.GetTerm() == s.term && hasVerdicts(e) {
			s.unnoted = append(s.unnoted, e.GetIndex())
		}
	}
	if !s.noting() && n.cfg.NotesCommits != nil && n.cfg.NotesCommits() {
		n.askForNote(n.commit)
	}
}

func (n *Node) askForNote(index uint64) {
	s := &n.stranding
	s.asked = later(s.asked, entry.Position{Term: s.term, Index: index})
	n.out.Commits = append(n.out.Commits, s.asked)
}

// CommitNoted reports that one of Output.Commits is durable. It stands for those before it.
func (n *Node) CommitNoted(at entry.Position) {
	n.stranding.noted = at
	n.applyNoted()
	n.drain()
}

// applyOnceNoted hands out committed entries to apply, in order, after a note of any verdicts that this node proposed.
func (n *Node) applyOnceNoted(m *raftpb.Message) {
	s, held := &n.stranding, heldApply{message: m}
	for _, e := range slices.Backward(m.GetEntries()) {
		if _, unnoted := slices.BinarySearch(s.unnoted, e.GetIndex()); unnoted && s.noting() && e.GetTerm() == s.term {
			n.askForNote(e.GetIndex())
			held.needs = s.asked
			break
		}
	}
	s.held = append(s.held, held)
	n.applyNoted()
}

func (n *Node) applyNoted() {
	s := &n.stranding
	for len(s.held) > 0 && !s.noted.Behind(s.held[0].needs) {
		m := s.held[0].message
		s.held = slices.Delete(s.held, 0, 1)
		s.unnoted = slices.Delete(s.unnoted, 0, s.upTo(m.GetEntries()[len(m.GetEntries())-1].GetIndex()))
		n.apply(m)
	}
}

// lastNote returns the latest note of a commit that any run may have made.
func (n *Node) lastNote() entry.Position { return cmp.Or(n.stranding.asked, n.cfg.Committed) }

// mayBeStranded reports whether the log ends in entries of this replica's own lead that a rollback may have brought back.
func (n *Node) mayBeStranded() bool {
	noted := n.lastNote()
	return noted.Term == n.last.Term && noted.Behind(n.last) && n.doubt() != 0 && n.membershipIndex <= n.applied && !n.crossing(n.state.Term)
}

// strandedFrom returns the index from which the winner of an election must drop its log, or 0. It is not sure until
// every voter has answered its recount, or has had the time to.
func (n *Node) strandedFrom() (index uint64, sure bool) {
	if !n.mayBeStranded() {
		return 0, true
	}
	kept, heardAll := max(n.confirmed(), n.lastNote().Index), true
	for _, name := range n.membership.Voters() {
		switch a := n.election.standings[name]; {
		case name == n.cfg.Name:
		case a.term <= n.last.Term || a.damaged:
			heardAll = false
		case n.last.Behind(later(a.last, a.owed)):
			return 0, true
		case later(a.last, a.owed).Term == n.last.Term:
			kept = max(kept, later(a.last, a.owed).Index)
		}
	}
	index = n.firstOwnVerdictsAfter(kept)
	if index == 0 || heardAll {
		return index, true
	}
	if n.stranding.askedAt == 0 {
		n.stranding.askedAt = n.ticks
	}
	return 0, n.ticks-n.stranding.askedAt >= patientTicks+n.votingDelay()
}

// firstOwnVerdictsAfter returns the next index that has verdicts of the log's last term, or 0.
func (n *Node) firstOwnVerdictsAfter(index uint64) uint64 {
	for index < n.last.Index {
		entries, err := n.cfg.Log.Entries(index+1, n.last.Index+1, maxApplyBytes)
		if err != nil || len(entries) == 0 {
			return 0 // the log is being repaired, or the replica is stopping
		}
		for _, e := range entries {
			if e.GetTerm() == n.last.Term && hasVerdicts(e) {
				return e.GetIndex()
			}
		}
		index += uint64(len(entries))
	}
	return 0
}

// dropStranded spends a term that this replica has won on an empty entry, in place of its log from an index on. It then campaigns again.
func (n *Node) dropStranded(from uint64) {
	term, err := n.cfg.Log.Term(from - 1)
	if err != nil {
		return // as above
	}
	n.cfg.Logger.Warn("dropping entries that this replica proposed and never committed", "after_entry", from-1, "entries", n.last.Index-from+1)
	empty := &raftpb.Entry{Term: new(n.state.Term), Index: &from}
	n.stepAsLeader(&raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: new(from - 1), LogTerm: &term, Entries: []*raftpb.Entry{empty}})
	n.campaignSoon()
}
