package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A new leader's first saves need not wait for the round trip of its first entry. The recount has told it where each voter's log
// ends, so their streams start at once. And most leaders inherit nothing that must be applied before they propose.

// mostInherited bounds the entries that a new leader reads to find that out. They are a second's worth at a high load.
const mostInherited = 256

// An inheritance is the part of a new leader's log that it has not applied.
type inheritance struct {
	ordinary bool
	latestMs int64
	saves    [][]byte // the payloads, until they are taken
}

// MayProposeAtOnce reports whether this leader may propose commands with the given time before it has applied its first entry.
// All that comes before them is then saves and changes to the catalog, of its own history and of no later time, as if it had proposed those itself.
func (n *Node) MayProposeAtOnce(nowMs int64) bool {
	return n.role == raft.StateLeader && n.inherited.ordinary && n.inherited.latestMs <= nowMs && !n.suspended(n.cfg.Name) && !n.MayHaveLost()
}

// Opening returns the index of a leader's first command, or of its first entry if it has proposed none.
func (n *Node) Opening() uint64 { return min(n.ledFrom+1, n.last.Index) }

// TakeInheritedSaves returns the payloads of those saves, once.
func (n *Node) TakeInheritedSaves() (payloads [][]byte) {
	payloads, n.inherited.saves = n.inherited.saves, nil
	return payloads
}

// inheritance is called as this replica begins to lead.
func (n *Node) inheritance() (i inheritance) {
	if term, known := n.termOf(n.applied); !known || entry.HistoryOf(term) != entry.HistoryOf(n.state.Term) || n.last.Index-n.applied > mostInherited {
		return inheritance{}
	}
	entries := n.entries(n.applied+1, n.last.Index+1)
	for _, e := range entries {
		if e.GetType() == raftpb.EntryNormal && len(e.GetData()) == 0 {
			continue // It is a leader's first entry.
		}
		command, err := entry.DecodeCommand(e.GetData())
		if e.GetType() != raftpb.EntryNormal || err != nil || command.Kind != entry.KindSave && command.Kind != entry.KindTxn {
			return inheritance{}
		}
		i.latestMs = max(i.latestMs, command.TimeMs)
		if command.Kind == entry.KindSave {
			i.saves = append(i.saves, command.Payload)
		}
	}
	i.ordinary = uint64(len(entries)) == n.last.Index-n.applied
	return i
}

// startFrom tells a new leader where a voter's log ends. Raft is spared the round trip in which it would find that out, and
// the stream does not wait for Raft. That is no acknowledgement: the voter checks each append as usual, and only its answers count.
func (n *Node) startFrom(name string, last entry.Position) {
	if last.Behind(n.last) {
		n.step(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: new(entry.RaftID(name)), Term: new(n.state.Term),
			Reject: new(true), Index: new(n.last.Index), LogTerm: &last.Term, RejectHint: &last.Index,
		})
	}
	if term, known := n.termOf(last.Index); known && term == last.Term {
		n.peer(name).route.reported = last.Index
	}
}

// presumes reports whether a follower is streamed to from the end that it reported, while Raft has yet to hear from it.
func (n *Node) presumes(p *peer) bool {
	return p.route.reported > 0 && n.ticks <= n.ledAt+takingTicks+n.votingDelay()
}

// forgetOpening is called for each new term.
func (n *Node) forgetOpening() {
	n.inherited = inheritance{}
	for _, p := range n.peers {
		p.route.reported = 0
	}
}
