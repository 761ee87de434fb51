package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A leader commits all that its log holds. That is safe only within one history: after a force or a
// restore, replicas that are gone may have committed other entries in the same places. So a new history
// keeps of the old only what is known to be committed, and takes the rest over as unconfirmed.

// SetAside returns entries that are not known to be committed, as a later history holds them in the given term.
func SetAside(tail []*raftpb.Entry, term uint64) []*raftpb.Entry {
	aside := make([]*raftpb.Entry, len(tail))
	for i, e := range tail {
		var command []byte // a change of members is dropped
		if e.GetType() == raftpb.EntryNormal {
			command = e.GetData()
		}
		aside[i] = &raftpb.Entry{Term: &term, Index: e.Index, Data: entry.Unconfirmed(command)}
	}
	return aside
}

// HearMark takes a client's word that a command is committed. A replica learns of a commit
// only after its verdicts have been returned, and with no leader it has no other way.
func (n *Node) HearMark(m entry.Mark) {
	if !n.unconfirmedAt(m.Position) {
		return
	}
	if entries, err := n.cfg.Log.Entries(m.Index, m.Index+1, 0); err == nil && m.Names(entries[0].GetTerm(), entries[0].GetData()) {
		n.confirm(m.Position)
	}
}

// unconfirmedAt reports whether a client's word on an entry would be news.
func (n *Node) unconfirmedAt(at entry.Position) bool {
	return !n.recovery.diverged && !n.installing && n.couldCommit(at)
}

// confirm takes a client's word on an entry of the log. This replica will not set it aside, and commits it if it may.
func (n *Node) confirm(at entry.Position) {
	n.marks.noteCommitted(at)
	// Once a force has raised the term, the entry may already be set aside elsewhere.
	forced := entry.HistoryOf(n.state.Term).Replaces(at.History())
	if !forced && !n.campaigning() { // A candidate would follow the phantom, so it is told again later.
		n.commitUpTo(at.Index)
		n.drain()
	}
}

// HearCommitBeyond takes a client's word that the leader which made this log's last entry has committed a later one.
func (n *Node) HearCommitBeyond(at entry.Position) {
	if at.Term == n.last.Term && at.Index > n.last.Index && n.unconfirmedAt(n.last) {
		n.confirm(n.last)
	}
}

// verdictsInDoubt reports whether a force could set any verdict of this log aside.
func (n *Node) verdictsInDoubt() bool {
	return n.durable != n.last || n.mayHaveVerdicts(n.confirmed(), n.last.Index)
}

func hasVerdicts(e *raftpb.Entry) bool {
	command, err := entry.DecodeCommand(e.GetData())
	return e.GetType() == raftpb.EntryNormal && err == nil && command.Kind.Saves() && len(command.Payload) > 0
}

// campaigning reports whether the node is a candidate whose voters have yet to have their time.
func (n *Node) campaigning() bool {
	return n.role == raft.StateCandidate && n.election.silent-n.lease() < 2*voteTicks+n.votingDelay()
}

// commitHeld commits what a majority of the voters have written in the term that it was made in, which no later leader
// can have replaced. Their leader may have returned it, and died before it told them.
func (n *Node) commitHeld(answers map[string]standing) {
	if index := n.heldByMajority(answers); index > 0 {
		n.commitUpTo(index)
	}
}

// heldByMajority returns the last entry that commitHeld would commit, or 0.
func (n *Node) heldByMajority(answers map[string]standing) uint64 {
	term, voters := n.state.Term, n.active()
	if n.last.Term != term || n.membershipIndex > n.applied || n.known.After(entry.View{History: entry.HistoryOf(term), Membership: n.membership}) {
		return 0
	}
	var held []uint64 // by the other voters
	for _, name := range voters {
		if a := answers[name]; a.term == term && a.durable.Term == term {
			held = append(held, min(a.durable.Index, n.last.Index))
		}
	}
	slices.Sort(held)
	if others := n.membership.Quorum() - 1; others > 0 && len(held) >= others && slices.Contains(voters, n.cfg.Name) {
		if at := (entry.Position{Term: term, Index: held[len(held)-others]}); n.unconfirmedAt(at) {
			return at.Index
		}
	}
	return 0
}

// commitNoted commits what the replica's notes show to be committed, while no leader is there to say so. The log may have no later
// entry to record that. Once a force has raised the term, marks no longer commit anything, so all that was applied then counts too.
func (n *Node) commitNoted() {
	at := n.attestation.known
	if applied := n.progress.applied; n.crossing(n.state.Term) && n.couldCommit(applied) {
		at = applied
	}
	if n.couldCommit(at) && !n.campaigning() { // A candidate would follow the phantom, so it waits for a later tick.
		n.commitUpTo(at.Index)
		n.drain()
	}
}

// couldCommit reports whether the log holds the entry, and no leader is there to say that it is committed.
func (n *Node) couldCommit(at entry.Position) bool {
	return n.leader == raft.None && at.Index > n.commit && n.durable == n.last && n.holds(at)
}

func (n *Node) commitUpTo(index uint64) {
	n.stepAsLeader(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Commit: &index})
}

// Confirmed returns the last index that a force would keep of this log.
func (n *Node) Confirmed() uint64 { return n.confirmed() }

// confirmed returns the last index of the log that any replica is known to have committed.
func (n *Node) confirmed() uint64 {
	index := max(n.commit, n.final(), n.marks.markedIndex(), n.notedCommit())
	if n.holds(n.known.At) {
		index = max(index, n.known.At.Index)
	}
	for _, p := range n.peers {
		if n.holds(p.final.Position) && !n.fingerprint(p.final.Index).differs(p.final) {
			index = max(index, p.final.Index)
		}
	}
	return index
}

// mayLead reports whether leading would commit nothing that an earlier history left in doubt, and give up nothing unasked.
func (n *Node) mayLead() bool {
	return !n.crossing(n.state.Term) || n.confirmed() >= n.last.Index && n.mayCross() || n.cfg.skipSetAside
}

// setTailAside spends a term that this replica has won, so that no other writes in it. It then campaigns again.
func (n *Node) setTailAside() {
	if n.durable != n.last || !n.mayCross() {
		return
	}
	kept := n.confirmed()
	term, err := n.cfg.Log.Term(kept)
	var tail, more []*raftpb.Entry
	for next := kept + 1; err == nil && next <= n.last.Index; next += uint64(len(more)) {
		more, err = n.cfg.Log.Entries(next, n.last.Index+1, maxApplyBytes)
		tail = append(tail, more...)
	}
	if err != nil {
		return // the log is being repaired, or the replica is stopping
	}
	n.cfg.Logger.Warn("setting aside entries that are not known to be committed", "after_entry", kept, "entries", len(tail))
	n.stepAsLeader(&raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: &kept, LogTerm: &term, Commit: &kept, Entries: SetAside(tail, n.state.Term)})
	n.campaignSoon()
}
