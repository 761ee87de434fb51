package store

import (
	"context"
	"time"

	"regioncheck/internal/ledger/search"
)

// A shard's put that had no answer can land after its segment has been deleted, and no marker then leads to it. So a replica
// remembers the segments that it has deleted, and looks for their shards again: at each purge in the first minute, and then whenever their age has grown eightfold.

// A deletedSegment is one whose shards may yet come back.
type deletedSegment struct {
	*search.Segment
	since, next time.Time
}

const (
	deletedBackoff = 8
	// firstRecheck is how long a deleted segment waits for its first look, unless a purge comes sooner.
	firstRecheck = 10 * time.Minute
)

func (s *Store) rememberDeleted(segments []*search.Segment) {
	for _, segment := range segments {
		s.searching.deleted.Store(segment.ID, deletedSegment{Segment: segment, since: time.Now()})
	}
}

// deleteLateShards looks at those that are due, and have at least that age. No ledger has a use for their shards, so it needs no claim.
func (s *Store) deleteLateShards(ctx context.Context, leastAge time.Duration) error {
	for id, remembered := range s.searching.deleted.Range {
		deleted, _ := remembered.(deletedSegment)
		age := time.Since(deleted.since)
		if age < leastAge || time.Now().Before(deleted.next) {
			continue
		}
		if err := deleted.DeleteShards(ctx, s.opts.Archive); err != nil {
			return err
		}
		if age > doubtFor {
			s.searching.deleted.Delete(id)
			continue
		}
		deleted.next = deleted.since.Add(deletedBackoff * age.Truncate(time.Minute))
		s.searching.deleted.Store(id, deleted)
	}
	return nil
}
