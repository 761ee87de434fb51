package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A force keeps only what it knows to be committed, and a log does not show that of its last entries. The leader and the
// coordinator that knew may be gone with their zone. Nor can a force commit those entries unproven: if one of its replicas is on an
// old disk, that one and the absent ones may have committed others in their places.
//
// So a verdict is returned only once its entry is attested: a majority of the voters have a note of its commit on disk.
// A force is won with the votes of a majority, so one of its voters has that note, unless its disk is old or empty. That voter applies
// the entry before it votes, and the winner keeps all that a voter has applied. An old disk can only make a force keep less.
//
// A change of members does not break the overlap. The majorities before and after one change overlap, and a replica that
// knows of a committed change keeps all that came before it.
//
// The price is a second round trip and sync for each reply, which all the entries of that time share. The note is written
// beside the log's writes, and neither waits for the other.
// journal/attested-commits.md has the other designs.

// An attestation is a replica's note of a commit, and a leader's count of such notes.
type attestation struct {
	// known is the last commit that has been handed out to be noted, and noted the last that is on disk.
	known, noted entry.Position
	// index is the last entry that this run has seen attested.
	index uint64
}

// Attested returns the last index whose commit a majority of the voters have on disk, as far as this replica has learnt as a leader.
func (n *Node) Attested() uint64 { return n.attestation.index }

// Noted reports that an Output.Note is durable.
func (n *Node) Noted(at entry.Position) {
	n.attestation.noted = at
	if n.role == raft.StateLeader {
		n.attest(false)
	} else if leader := n.member(n.leader); leader != nil && n.maySend(leader) {
		n.sendPosition(leader, kindNoted, at)
	}
}

// noteCommit hands out a commit of the present term to be noted. That stands for any of an earlier term.
func (n *Node) noteCommit(at entry.Position) {
	if a := &n.attestation; !covers(a.known, at) {
		a.known, n.out.Note = at, at
	}
}

func covers(note, at entry.Position) bool { return note.Term == at.Term && note.Index >= at.Index }

// attest has the voters note what this leader has begun to apply. Those that could complete a majority are asked at once.
// At a tick it asks again, in case a message was lost, and once the log is quiet it asks every voter.
func (n *Node) attest(atTick bool) {
	goal := n.progress.applied
	if n.role != raft.StateLeader || goal.Term != n.state.Term || n.cfg.Attesting == nil || !n.cfg.Attesting() {
		return
	}
	if n.alone(n.membership) { // It commits by writing, so its log is the proof.
		n.attestation.index = goal.Index
		return
	}
	n.noteCommit(goal)
	n.countNotes()
	askAgain := atTick && (n.attestation.index < goal.Index || n.growth.lastEntries == 0)
	for _, replica := range n.membership.Replicas {
		p := n.peer(replica.Name)
		if replica.Learner || replica.Name == n.cfg.Name || !n.maySend(p) {
			continue
		}
		at := entry.Position{Term: goal.Term, Index: min(goal.Index, p.route.match)}
		awaited := at.Index > n.attestation.index && !covers(p.askedToNote, at)
		if at.Index >= n.ledFrom && !covers(p.noted, at) && (awaited || askAgain) {
			p.askedToNote = at
			n.sendPosition(p, kindNote, at)
		}
	}
}

// countNotes finds the last entry of this leader's term that a majority have noted.
func (n *Node) countNotes() {
	indexes := make([]uint64, 0, 8)
	for _, replica := range n.membership.Replicas {
		noted := n.peer(replica.Name).noted
		if replica.Name == n.cfg.Name {
			noted = n.attestation.noted
		}
		if !replica.Learner && noted.Term == n.state.Term {
			indexes = append(indexes, noted.Index)
		}
	}
	if spare := len(indexes) - n.membership.Quorum(); spare >= 0 {
		slices.Sort(indexes)
		n.attestation.index = max(n.attestation.index, indexes[spare])
	}
}

func (n *Node) sendPosition(p *peer, of kind, at entry.Position) {
	n.send(p, Message{kind: of, token: p.got, raft: &raftpb.Message{Term: &at.Term, Commit: &at.Index}})
}

// hearNote takes a leader's request to note a commit, or a follower's answer to one.
func (n *Node) hearNote(p *peer, m Message) {
	at := entry.Position{Term: m.raft.GetTerm(), Index: m.raft.GetCommit()}
	switch {
	case !n.inSession(p, m) || at.Term != n.state.Term:
	case m.kind == kindNoted:
		if !covers(p.noted, at) {
			p.noted = at
		}
	case !n.holds(at):
	case !covers(n.attestation.noted, at):
		n.noteCommit(at)
	case n.maySend(p): // Its answer was lost, or the note is an earlier run's.
		n.sendPosition(p, kindNoted, at)
	}
}

// notedCommit returns the last index of the log that the note shows to be committed, or 0.
func (n *Node) notedCommit() uint64 {
	if !n.holds(n.attestation.known) {
		return 0
	}
	return n.attestation.known.Index
}
