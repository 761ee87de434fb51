package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
)

// To an append that begins before its commit index, Raft answers with that index, and looks at no entry. But after a force
// the leader may have other entries up to there, and would count this replica for them. So it acknowledges only what it has compared.

// stepAppend gives Raft a message of the leader's.
func (n *Node) stepAppend(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgApp || m.GetIndex() >= n.commit || m.GetTerm() < n.state.Term || n.cfg.skipConflicts {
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

// probeEntries returns what a probe carries after an applied entry. A follower of release 0.7.0 acknowledges all that it has
// committed, unless an entry shows it a conflict. Raft's search stops where the logs part, so the next entry does.
func (n *Node) probeEntries(after uint64) []*raftpb.Entry {
	if !n.unfed() {
		return nil
	}
	return n.entries(after+1, after+2)
}
