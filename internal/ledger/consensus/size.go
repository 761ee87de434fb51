package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// Appends reports whether the message is an append or stands for one. Those should be delivered in order, and other messages
// may overtake them.
func (m *Message) Appends() bool { return m.kind.replicates() && m.raft.GetType() == raftpb.MsgApp }

// PayloadBytes returns the size of the verdicts and catalog changes that the message would add to a log.
// The few bytes that a new leader must commit count as none.
func (m *Message) PayloadBytes() (size int) {
	const epochBytes = entry.HeaderSize + 8
	for _, e := range m.raft.GetEntries() {
		if m.kind.replicates() && e.GetType() == raftpb.EntryNormal && len(e.GetData()) > epochBytes {
			size += len(e.GetData())
		}
	}
	return size
}
