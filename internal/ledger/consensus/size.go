package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// Appends reports whether the message is an append or stands for one. Those should be delivered in order, and other messages
// may overtake them.
func (m *Message) Appends() bool { return m.kind.replicates() && m.raft.GetType() == raftpb.MsgApp }

// Inherited reports whether the message's verdicts and catalog changes are all from before its leader's term.
func (m *Message) Inherited() bool {
	return !slices.ContainsFunc(m.raft.GetEntries(), func(e *raftpb.Entry) bool { return hasPayload(e) && e.GetTerm() == m.raft.GetTerm() })
}

// hasPayload is false of the few bytes that a new leader must commit.
func hasPayload(e *raftpb.Entry) bool {
	if e.GetType() != raftpb.EntryNormal || len(e.GetData()) <= entry.HeaderSize {
		return false
	}
	kind := entry.Kind(e.GetData()[0])
	return kind != entry.KindEpoch && kind != entry.KindEpochV1 && kind != entry.KindVersion
}

// PayloadBytes returns the size of the verdicts and catalog changes that the message would add to a log.
func (m *Message) PayloadBytes() (size int) {
	for _, e := range m.raft.GetEntries() {
		if m.kind.replicates() && hasPayload(e) {
			size += len(e.GetData())
		}
	}
	return size
}
