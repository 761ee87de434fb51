package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// members is the membership as this replica's own log has it, and so says whose votes and acknowledgements count.
// The versions in pending are all later than that of membership, and rise with their indexes.
//
// Node embeds it, and changes it only by noteEntry and noteMembership. It reads nothing of the node but the term.
type members struct {
	self  string
	state *State

	membership      entry.Membership   // as of the entries handed out to apply
	pending         []entry.Membership // that the rest of the log makes, in order
	membershipIndex uint64             // of the last entry that proposed one
}

// noteEntry follows the changes of members in the part of the log that is not applied. The entry replaces any from its index on.
func (ms *members) noteEntry(e *raftpb.Entry) {
	ms.pending = slices.DeleteFunc(ms.pending, func(m entry.Membership) bool { return m.At.Index >= e.GetIndex() })
	latest := ms.membership
	if len(ms.pending) > 0 {
		latest = ms.pending[len(ms.pending)-1]
	}
	if next := latest.After(e); next.Version != latest.Version {
		ms.pending = append(ms.pending, next)
	}
	ms.membershipIndex = min(ms.membershipIndex, e.GetIndex()-1) // The entry may replace a change of members.
	if e.GetType() == raftpb.EntryConfChange {
		ms.membershipIndex = e.GetIndex()
	}
}

// noteMembership takes the membership after an entry that has been handed out to apply.
func (ms *members) noteMembership(applied entry.Membership) {
	ms.membership = applied
	ms.pending = slices.DeleteFunc(ms.pending, func(m entry.Membership) bool { return m.Version <= applied.Version })
}

// suspended reports whether this replica must not count the named voter. That is rules 2 and 4 of suspension.go.
func (ms *members) suspended(name string) bool {
	suspends := func(membership entry.Membership) bool {
		return membership.Suspends(name) && membership.At.History() == entry.HistoryOf(ms.state.Term)
	}
	return suspends(ms.membership) || slices.ContainsFunc(ms.pending, suspends)
}

// active names the voters that this replica counts.
func (ms *members) active() []string { return slices.DeleteFunc(ms.membership.Voters(), ms.suspended) }

// makesQuorum reports whether so many other active voters are a quorum, with this replica if it counts.
func (ms *members) makesQuorum(others int) bool {
	if !ms.suspended(ms.self) {
		others++
	}
	return others >= ms.membership.Quorum()
}

// widening returns the version of the last change in the log that is not applied and does more than suspend, or 0.
func (ms *members) widening() (version uint64) {
	before := ms.membership
	for _, next := range ms.pending {
		if !next.OnlySuspends(before) {
			version = next.Version
		}
		before = next
	}
	return version
}

// alone reports whether this replica is the only voter in a membership.
func (ms *members) alone(membership entry.Membership) bool {
	return slices.Equal(membership.Voters(), []string{ms.self})
}
