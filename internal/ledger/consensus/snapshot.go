package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A replica that needs entries which the leader has packed takes the leader's snapshot. Raft only
// says when: its message holds no data, and is never stepped. The replica fetches the snapshot
// while it goes on as before, writes it in place of its log, and starts a new run.

// An Offer says that the leader's log starts after an entry that this replica lacks.
type Offer struct {
	From string
	// Feeder, if set, is a follower whose snapshot is to be tried first, which spares the leader's link.
	Feeder string
	term   uint64
	at     entry.Position
}

// A Snapshot stands for a log up to an applied entry.
type Snapshot interface {
	Last() entry.Position
	// Term returns that of any entry up to the last, and 0 for any other.
	Term(index uint64) uint64
}

// An Install ends a run. The next may resume from it, since nothing is forgotten in between.
type Install struct {
	Snapshot Snapshot
	spent    uint64
	floor    entry.Position
	emptied  bool
	known    entry.Generations
	doubted  uint64
}

// Snapshot gives Raft only the position.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	first, err := s.FirstIndex()
	if err != nil || first == 1 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	term, err := s.Term(first - 1)
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(first - 1), Term: &term}}, err
}

// offer has Raft probe again from the snapshot on, which is answered by another offer or by progress.
func (n *Node) offer(m *raftpb.Message) {
	if p := n.member(m.GetTo()); p != nil && p.route.feeder != nil {
		m.Context = []byte(p.route.feeder.name)
	}
	n.sendRaft(m)
	n.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
}

func (n *Node) hearOffer(p *peer, m *raftpb.Message) {
	at := entry.Position{Term: m.GetSnapshot().GetMetadata().GetTerm(), Index: m.GetSnapshot().GetMetadata().GetIndex()}
	if m.GetTerm() == n.state.Term && n.lacks(at) {
		n.out.Offer = &Offer{From: p.name, Feeder: string(m.GetContext()), term: m.GetTerm(), at: at}
	}
}

// lacks reports whether neither the log nor any write on its way has the entry.
func (n *Node) lacks(at entry.Position) bool {
	return at.Index > n.last.Index || at.Index > n.commit && n.durable == n.last && !n.holds(at)
}

// Install takes the snapshot that was fetched for an offer, if it is still needed, and reports
// whether it did. The log lacks the snapshot's last entry, which is committed. So whatever the log
// has from that index on can never be, and all that it has acknowledged to this leader is in the snapshot.
func (n *Node) Install(offer *Offer, snap Snapshot) bool {
	r, last := &n.recovery, snap.Last()
	switch {
	case n.installing || !r.settled:
		return false
	case offer.term != n.state.Term || last.Term > n.state.Term || snap.Term(offer.at.Index) != offer.at.Term:
		return false // the ledger, or the sender, is not what it was at the offer
	case !n.lacks(last):
		return false
	case !n.holds(entry.Position{Term: snap.Term(n.applied), Index: n.applied}):
		return false // the logs conflict, as the next greeting shows
	}
	n.installing = true
	n.push(Write{Install: &Install{Snapshot: snap, spent: r.spent, floor: r.floor, emptied: n.emptied, known: n.generations, doubted: n.suspicion.doubt()}})
	return true
}

// resume spares a run the wait for its peers' answers, and keeps it from taking a lost disk for whole.
func (n *Node) resume(from *Install) {
	if from != nil && from.Snapshot.Last() == n.last {
		n.recovery.settled, n.recovery.spent, n.recovery.floor, n.emptied = true, from.spent, from.floor, from.emptied
		n.generations, n.suspicion.doubted = from.known, from.doubted
		n.noteWhole()
	}
}
