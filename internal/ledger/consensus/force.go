package consensus

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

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
	// A ledger that has only been founded can be founded again, and replicas in a force's term would never join that.
	if best.Behind(n.known.At) || !n.pastFounding() {
		return errors.New("no replica that answers has data as recent as the last change of members: start the others, or restore a backup")
	}
	history := max(entry.HistoryOf(term), n.known.History).Next(now, n.cfg.Rand)
	n.cfg.Logger.Warn("recovery forced by an operator", "without", n.Waiting())
	n.commitHeld()
	n.drain()
	n.settle(history.FirstTerm(), best)
	n.drain()
	if n.gap != nil {
		n.abandonGap() // only now, so that the loss is never on disk without the new history
	}
	return nil
}

// pastFounding reports whether any replica is known to have committed more than the first entry.
func (n *Node) pastFounding() bool {
	return n.final() > 1 || slices.ContainsFunc(slices.Collect(maps.Values(n.peers)), func(p *peer) bool { return p.final.Index > 1 })
}

// Restore returns the state of a new cluster that is made from a copy of a log, which ends in the given history.
// Its term is for the copy's unconfirmed entries, as SetAside returns them, and then for the new membership.
func Restore(after entry.History, now time.Time, random *rand.Rand) State {
	return State{Cluster: random.Uint64() | 1, Term: after.Next(now, random).FirstTerm()}
}
