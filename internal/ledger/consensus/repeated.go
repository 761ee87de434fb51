package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// To an append that begins before its commit index, Raft answers with that index, and looks at no entry. But after a force
// the leader may have other entries up to there, and would count this replica for them. So it acknowledges only what it has compared.

// stepAppend gives Raft a message of the leader's.
func (n *Node) stepAppend(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgApp || m.GetIndex() >= n.commit || m.GetTerm() < n.state.Term || n.cfg.skipConflicts || n.cfg.skipComparing {
		n.step(m)
		return
	}
	entries := m.GetEntries()
	repeated := min(n.commit-m.GetIndex(), uint64(len(entries)))
	index, term := m.GetIndex()+repeated, m.GetLogTerm()
	if repeated > 0 {
		term = entries[repeated-1].GetTerm()
	}
	if own, known := n.termOf(index); !known || own != term {
		return // Once the entry is applied, contradicts tells.
	}
	n.comparedUpTo = new(index + uint64(len(entries)) - repeated)
	n.step(&raftpb.Message{
		Type: m.Type, From: m.From, To: m.To, Term: m.Term, Commit: m.Commit, Index: &index, LogTerm: &term, Entries: entries[repeated:],
	})
	n.drain()
	n.comparedUpTo = nil
}

// limitToCompared is called with each response as Raft composes it.
func (n *Node) limitToCompared(response *raftpb.Message) {
	if n.comparedUpTo != nil && response.GetType() == raftpb.MsgAppResp && response.GetIndex() > *n.comparedUpTo {
		response.Index = n.comparedUpTo
	}
}

// A logEnd is where a peer has said that its log ended while it was in a term.
type logEnd struct {
	term uint64
	last entry.Position
	at   int // the tick at which it was heard
}

// mayBeUncompared reports whether an acknowledgement could be that answer of Raft's, as a follower of release 0.7.0 passes it on.
//
// In this leader's term nobody else changes the follower's log, and a committed entry never leaves it. So if the follower has
// committed an entry that this log lacks, every end that it reports in the term is at or past that entry, and is not in this log.
// Any other follower reports an end in this log once it has taken an entry. Before ledFrom an acknowledgement commits nothing.
func (n *Node) mayBeUncompared(p *peer, answer *raftpb.Message) bool {
	if answer.GetReject() || answer.GetIndex() < n.ledFrom || n.role != raft.StateLeader || answer.GetTerm() != n.state.Term || !n.unfed() {
		return false
	}
	if p.end.term != n.state.Term {
		return true
	}
	if answer.GetIndex() > p.end.last.Index {
		return false
	}
	term, known := n.termOf(p.end.last.Index)
	return !known || term != p.end.last.Term
}
