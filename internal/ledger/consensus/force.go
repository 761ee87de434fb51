package consensus

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// Force makes a waiting replica go on without the peers that have not answered, and without
// what it cannot read of its own log. What only they hold is lost, so it begins a new history.
func (n *Node) Force(now time.Time) error {
	r, silent := &n.recovery, n.silent()
	switch answered := slices.DeleteFunc(n.known.Voters(), func(name string) bool { return slices.Contains(silent, name) }); {
	case r.diverged || len(n.Waiting()) == 0 && n.gap == nil:
		return nil
	case n.known.Version == 0:
		return errors.New("no replica that answers has any data: start all the founders, or restore a backup")
	case len(answered) < n.known.Quorum():
		return errors.New("fewer than a majority of the replicas answer: start more of them, or restore a backup")
	}
	term, best := n.tally(n.known.Voters())
	if best.Index <= 1 || best.Behind(n.known.At) {
		return errors.New("no replica that answers has data as recent as the last change of members: start the others, or restore a backup")
	}
	history := max(entry.HistoryOf(term), n.known.History).Next(now, n.cfg.Rand)
	n.cfg.Logger.Warn("recovery forced by an operator", "without", n.Waiting())
	n.settle(history.FirstTerm(), best)
	n.drain()
	if n.gap != nil {
		n.abandonGap() // only now, so that the loss is never on disk without the new history
	}
	return nil
}

// Restore returns what turns a copy of a log into a new cluster of the given replicas: its state,
// and the entry that begins its history. The log ends at last, with the given membership.
func Restore(last entry.Position, membership entry.Membership, replicas []entry.Replica, now time.Time, random *rand.Rand) (State, *raftpb.Entry) {
	state := State{Cluster: random.Uint64() | 1, Term: last.History().Next(now, random).FirstTerm()}
	return state, entry.Membership{Version: membership.Version + 1, Replicas: replicas}.Entry(state.Term, last.Index+1)
}
