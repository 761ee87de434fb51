package store

import (
	"context"
	"fmt"
	"slices"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/steady"
)

// A rollback loses the end of a log. So the objects of the list that show one are the last, in the order of their names, and a
// start can leave all others to the leader's ListArchiver, which reads them beside checks.

// earlierRead is how many objects from before that end are read too.
const earlierRead = 16

// HasEndOfList reports whether the ledger has all that is in the last objects of its history's list. Those are all that reach
// past the epoch in which it was last compared, and a few before them, since a clone's revisions can be lower than its own.
func (s *Store) HasEndOfList(ctx context.Context, trust ListTrust, comparedIn uint64) (bool, error) {
	founding, err := s.Term(1)
	if err != nil {
		return false, err
	}
	endRev, err := s.revisionAfter(comparedIn)
	if err != nil {
		return false, err
	}
	prefix := historyPrefix(founding, s.Applied().History)
	names, err := s.opts.Archive.List(ctx, prefix)
	if err != nil {
		return false, fmt.Errorf("list the archive: %w", err)
	}
	slices.Sort(names)
	earlier, _ := slices.BinarySearch(names, fmt.Sprintf(listName, prefix, endRev, 0))
	objects, err := readNamed(ctx, s.opts.Archive, names[max(earlier-earlierRead, 0):], founding, trust.Signers)
	if err != nil {
		return false, err
	}
	for _, o := range objects {
		if adds, err := o.adds(new(Note), trust); adds || err != nil {
			return false, err
		}
	}
	return true, nil
}

// revisionAfter returns the revision at which an epoch ended. If the epoch has no step, it returns that of the first step, or 0.
func (s *Store) revisionAfter(epoch uint64) (rev uint64, err error) {
	err = s.eachOfKind(steady.Kind, func(e entry.Entry) error {
		step, err := steady.Decode(e.Value)
		if step.Epoch == epoch {
			rev = 0
		} else if rev == 0 {
			rev = e.Rev
		}
		return err
	})
	return rev, err
}
