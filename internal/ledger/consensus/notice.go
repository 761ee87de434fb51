package consensus

import "regioncheck/internal/ledger/entry"

// A forced replica can be put back to before the force. It then makes a majority with those that the force left out, and
// a proof would let the replaced history go on. So no log passes into a force's history until a coordinator has had notice
// of it, by keeping its first term as a ticket. A proof needs every coordinator, so one is enough to stop it.

type notice struct {
	// offeredUntil is the tick up to which a coordinator counts as in reach.
	offeredUntil int
	// nonce is that of the plea, and kept the latest history that a coordinator has answered it with.
	nonce uint64
	kept  entry.History
}

// needsNotice reports whether a proof could vouch for the history that a force replaces.
func (n *Node) needsNotice() bool {
	if n.cfg.Promising == nil || !n.cfg.Promising() {
		return false
	}
	enrolled, err := n.enrolledExcept(func(string) bool { return false })
	return err != nil || len(enrolled) > 0 || n.listing.latest().Exists()
}

func (n *Node) canGiveNotice() bool { return n.ticks < n.notice.offeredUntil || !n.needsNotice() }

func (n *Node) hasGivenNotice() bool {
	return n.notice.kept >= entry.HistoryOf(n.state.Term) || !n.needsNotice()
}

// giveNotice takes a coordinator's promise, and returns a plea if that one has yet to keep this replica's force.
// Only the winner of an election pleads, so a force that reached no majority stops no proof.
func (n *Node) giveNotice(promise entry.Promise) (plea entry.Plea, due bool) {
	n.notice.offeredUntil = n.ticks + heardTicks
	if !n.crossing(n.state.Term) || n.forcing.won != n.victory() {
		return plea, false
	}
	if n.notice.nonce == 0 {
		n.notice.nonce = n.fresh()
	}
	if promise.Nonce == n.notice.nonce {
		n.notice.kept = max(n.notice.kept, entry.HistoryOf(promise.Ticket))
	}
	unchanged := entry.Fence{History: n.last.History()}
	return entry.Plea{Nonce: n.notice.nonce, Ticket: entry.HistoryOf(n.state.Term).FirstTerm(), Fence: unchanged}, !n.hasGivenNotice()
}
