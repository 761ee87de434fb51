package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

const (
	fetchTicks    = 10
	maxFetchBytes = 40 << 20
)

// A Gap is damage that ends the readable log, and is no write cut short: the replica may have
// acknowledged what is in it and after it. It takes no part until it has been sent a copy, or
// the others are known to hold all that is committed.
type Gap interface {
	// Wanted names the entries that would fill the gap: those from an index to a position.
	Wanted() (from uint64, to entry.Position)
	// Fits reports whether the entries do fill it.
	Fits([]*raftpb.Entry) bool
	// Beyond returns the entries from an index to a position if they come after the gap, or nil.
	Beyond(from uint64, to entry.Position) []*raftpb.Entry
}

type gap struct {
	Gap
	nonce uint64
	// lacking names the peers that have lost nothing, and have no copy.
	lacking map[string]bool
	filled  bool
}

func (n *Node) tickGap() {
	if n.gap == nil || n.gap.filled || n.ticks%fetchTicks != 1 {
		return
	}
	from, to := n.gap.Wanted()
	n.tellAll(Message{kind: kindFetch, nonce: n.gap.nonce, raft: &raftpb.Message{Commit: &from, LogTerm: &to.Term, Index: &to.Index}})
}

func (n *Node) hearFetch(p *peer, m Message) {
	from, to := m.raft.GetCommit(), entry.Position{Term: m.raft.GetLogTerm(), Index: m.raft.GetIndex()}
	var entries []*raftpb.Entry
	switch first, _ := n.cfg.Log.FirstIndex(); { // it never fails
	case from < first || from > to.Index: // what is packed comes back as a snapshot
	case n.holds(to):
		for next, size := from, 0; next <= to.Index && size < maxFetchBytes; next++ {
			read, err := n.cfg.Log.Entries(next, next+1, 0)
			if err != nil {
				return // it is being repaired here too
			}
			entries, size = append(entries, read[0]), size+len(read[0].GetData())
		}
	case n.gap != nil:
		entries = n.gap.Beyond(from, to)
	}
	n.tell(p, Message{kind: kindCopy, nonce: m.nonce, raft: &raftpb.Message{Entries: entries}})
}

func (n *Node) hearCopy(p *peer, m Message) {
	g, s := n.gap, m.standing
	if g == nil || g.filled || m.nonce != g.nonce {
		return
	}
	if entries := m.raft.GetEntries(); len(entries) > 0 && g.Fits(entries) {
		n.cfg.Logger.Warn("repaired damage in the log; check the disk", "entry", entries[0].GetIndex(), "from", p.name)
		g.filled, n.out.Repair = true, entries
		return
	}
	g.lacking[p.name] = !s.damaged && !s.lost()
	othersWhole := !slices.ContainsFunc(logHolders(n.known), func(name string) bool { return name != n.cfg.Name && !g.lacking[name] })
	// A majority that has lost nothing has a copy of every committed entry among it.
	whole := slices.DeleteFunc(n.known.Voters(), func(name string) bool { return !g.lacking[name] })
	if s.leader && s.term >= n.state.Term || (othersWhole || len(whole) >= n.known.Quorum()) && !n.alone(n.known.Membership) {
		n.abandonGap()
	}
}

// abandonGap ends the log before the gap. The replica then counts as one that lost its disk.
func (n *Node) abandonGap() {
	n.cfg.Logger.Warn("giving up the log from its damage on; later segments are renamed to *.aside", "after_entry", n.last.Index)
	n.gap, n.emptied = nil, true
	n.push(Write{Abandon: true})
}
