package store

import (
	"math"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/chain"
)

// Replicas that start together may all have been put back, and then nobody knows which numbers were given since. So numbers
// jump, as after a force, to the ledger's time in microseconds, which grows faster than any tenant's log.
//
// They jump at the next verdict, and not at the start. Coordinators propose none while that time is ahead of the verifiers',
// so replicas that boot with a wrong date leave no numbers from the future.

// leastLeap is how far numbers go past the highest that is known, if the time is behind that. They go up to twice as far, by
// chance, so that two starts on one copy of the disks differ.
const leastLeap = 1_000_000_000

// renumber makes the jump that is due.
func (s *Store) renumber(next *Applied) error {
	heads, err := s.lastNumbers()
	if err != nil {
		return err
	}
	highest := max(chain.FirstRestoredSeq, next.numberedFrom)
	for _, seq := range heads {
		highest = max(highest, seq)
	}
	for _, r := range s.removals.Between(0, math.MaxUint64) { // One from a list may cover numbers that this log has lost.
		highest = max(highest, r.UpTo, r.LostUpTo)
	}
	next.numberedFrom = max(entry.FloorAt(next.TimeMs), next.floor())
	if next.numberedFrom < highest {
		next.numberedFrom = highest + leastLeap + next.Epoch%leastLeap
	}
	next.jumpDue = false
	return nil
}

var givenUpInHeads = version.Since(version.V5, "erasures that reach what a rollback lost of a tenant with no verdict since")

// GivenUp returns the field of that name in an entry.Head.
//
// The catalog's revisions jumped to the time at which the log was given up, which is above all of its numbers. So is the place to
// which this log's numbers have jumped, or will. It returns the lower of the two, so that no verdict to come is at or below it.
func (s *Store) GivenUp() (uint64, error) {
	row, err := s.Row(entry.GivenUpKey)
	applied := s.Applied()
	if err != nil || !givenUpInHeads.On(applied.Version) {
		return 0, err
	}
	jump := applied.numberedFrom
	if applied.jumpDue {
		jump = max(jump, entry.FloorAt(applied.TimeMs))
	}
	return min(row.Rev, jump), nil
}
