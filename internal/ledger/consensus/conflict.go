package consensus

import (
	"hash/crc32"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// Raft takes for granted that all replicas have committed the same entries. After a force, or
// when old disks have gone on by themselves, they have not. Such replicas give each other no
// token, so their Rafts never meet, and the one that has been replaced stops.

// A fingerprint names a committed entry. Old disks use terms and indexes again, so it has a
// sum of the entry's first bytes, which hold the leader's time. A sum of 0 is unknown.
type fingerprint struct {
	entry.Position
	sum uint64
}

const fingerprintBytes = 64

func fingerprintOf(e *raftpb.Entry) fingerprint {
	data := e.GetData()
	return fingerprint{entry.Position{Term: e.GetTerm(), Index: e.GetIndex()}, uint64(crc32.ChecksumIEEE(data[:min(len(data), fingerprintBytes)])) + 1}
}

func (f fingerprint) differs(other fingerprint) bool {
	return f.Term != other.Term || f.sum != other.sum && f.sum != 0 && other.sum != 0
}

// final is the last index that nothing may replace. A sole voter commits by writing.
func (n *Node) final() uint64 {
	if n.alone(n.membership) && n.membershipIndex <= n.applied {
		return max(n.applied, n.readable())
	}
	return n.applied
}

// excludes reports whether this log can never come to hold an entry that a peer has committed, which knows of the given history.
// Of two logs that conflict, at least the longer or the later can tell.
func (n *Node) excludes(theirs fingerprint, known entry.History) bool {
	switch {
	case theirs.Index == 0 || n.cfg.skipConflicts:
		return false
	case theirs.Index > n.final() && known == n.durable.History():
		return false // This log's force has committed, under a leader that kept more. Raft replaces the rest.
	case theirs.Index > n.final():
		// This log ends in a force that never committed, on a clock that was ahead. It would win an election.
		return n.durable.History().Replaces(theirs.History()) && !n.holds(theirs.Position) &&
			theirs.History().Replaces(n.fingerprint(n.final()).History())
	}
	return n.fingerprint(theirs.Index).differs(theirs)
}

// usedTermTwice reports whether this log has another entry under the term and index of a peer's last. Raft would take the
// two logs for one, and each replica would apply its own.
func (n *Node) usedTermTwice(theirs standing) bool {
	ours := fingerprint{theirs.durable, n.sumOf(theirs.durable)}
	return ours.differs(fingerprint{theirs.durable, theirs.durableSum}) && !n.cfg.skipConflicts
}

// refuse withdraws all that was agreed with a peer whose log conflicts with this one.
func (n *Node) refuse(p *peer, m Message) {
	if !p.conflicts {
		n.cfg.Logger.Error("ignoring a replica that has committed other entries than this one", "peer", p.name)
	}
	wasShutOut := p.conflicts && p.shutOut
	*p = peer{name: p.name, conflicts: true, shutOut: n.hasReplaced(m), later: m.standing.last.History().Replaces(n.last.History())}
	n.detector.forget(p.name)
	if !wasShutOut || !p.shutOut {
		delete(n.recovery.answers, p.name)
	}
	// A replica that is shut out has nothing of this history, so its word is worth that of an empty one.
	if r := &n.recovery; p.shutOut && r.nonce != 0 && (m.kind == kindRefuse || m.kind == kindAnswer && m.nonce == r.nonce) {
		r.answers[p.name] = standing{emptied: true}
	}
	delete(n.election.votes, p.name)
	if m.kind == kindAsk {
		n.tell(p, Message{kind: kindRefuse, nonce: m.run})
	}
	// Histories are ordered by clocks, so a later one that has no leader stops nobody.
	ours := entry.View{History: n.fingerprint(n.final()).History(), Membership: n.membership}
	// The peer's word may be old. A start can apply less than an earlier run did, and a force can commit before this replica hears of that.
	replaced := n.known.History.Replaces(m.view.History) || n.durable.History().Replaces(m.view.History)
	// Suspensions say nothing of which log is the ledger's: old disks that have gone on by themselves make them too.
	overtaken := m.view.After(ours) && (m.view.History != ours.History || m.view.Digest() != ours.Digest())
	if overtaken && !replaced && (m.standing.leader || n.alone(n.membership)) {
		n.diverge()
	}
}

// hasReplaced reports whether this log is of a history that has committed, and that has replaced the sender's.
func (n *Node) hasReplaced(m Message) bool {
	ours := n.known.History
	return !ours.Replaces(n.durable.History()) && ours.Replaces(m.standing.last.History()) && !m.view.History.Replaces(ours)
}

// outvoted reports whether the conflicts may be this replica's fault: it has one with a later history, or no majority on its side.
func (n *Node) outvoted() bool {
	conflicting := n.conflicting()
	agreeing := slices.DeleteFunc(n.known.Voters(), func(name string) bool { return slices.Contains(conflicting, name) })
	switch {
	case len(conflicting) == 0:
		return false
	case len(agreeing) < n.known.Quorum() || slices.ContainsFunc(conflicting, func(name string) bool { return n.peer(name).later }):
		return true
	}
	return n.disputed() && (n.outdated() || !n.survey(n.recovery.answers).heardMajority())
}

// disputed reports whether this log has a conflict that no force or restore explains.
func (n *Node) disputed() bool {
	return slices.ContainsFunc(n.conflicting(), func(name string) bool { return !n.peer(name).shutOut })
}

// conflicting names the members whose logs conflict with this one.
func (n *Node) conflicting() (names []string) {
	for _, id := range slices.Sorted(maps.Keys(n.peers)) {
		if p := n.peers[id]; p.conflicts {
			if _, isMember := n.known.Replica(p.name); isMember {
				names = append(names, p.name)
			}
		}
	}
	return names
}

// contradicts reports whether the leader's log differs from what this replica has applied,
// which a force can bring about after they have met. Raft would acknowledge it unseen.
func (n *Node) contradicts(m *raftpb.Message) bool {
	differs := func(index, term uint64) bool {
		return index <= n.applied && !n.cfg.skipConflicts && !n.holds(entry.Position{Term: term, Index: index})
	}
	return differs(m.GetIndex(), m.GetLogTerm()) ||
		slices.ContainsFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return differs(e.GetIndex(), e.GetTerm()) })
}

// HearOfLeader takes the word of a replica that leads in the given cluster and term. A restored
// ledger does not know the old one's replicas, so this is how they learn of it.
func (n *Node) HearOfLeader(cluster, term uint64) {
	if cluster != n.state.Cluster && n.state.Cluster != 0 {
		n.Replaced(entry.HistoryOf(term))
	}
}

// Replaced stops the replica if the given history, which is known to have commits that this
// log lacks, replaces its own.
func (n *Node) Replaced(by entry.History) {
	if n.last.Index > 0 && by.Replaces(entry.HistoryOf(n.state.Term)) {
		n.diverge()
		n.drain()
	}
}

// diverge takes the replica out of Raft for the rest of its run.
func (n *Node) diverge() {
	if n.role == raft.StateLeader {
		n.raiseTerm(n.state.Term + 1)
	}
	_ = n.raft.ForgetLeader() // never fails
	n.recovery = recovery{diverged: true}
}
