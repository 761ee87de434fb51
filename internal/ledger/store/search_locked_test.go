package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
)

func TestAPurgeEndsUnderALockThoughTheSearchIndexKeepsMerging(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		const lock = time.Hour
		l := newIndexed(t)
		l.fill(leastIndexed)
		require.NoError(t, l.settle())
		earlier, err := l.archive.ListVersions(t.Context(), "shard-")
		require.NoError(t, err)
		l.archive.LockedFor = lock
		l.remove("bettor 0.", len(l.wagers))
		purged := func() bool {
			if l.settle() != nil {
				return false
			}
			purger := l.newIndexer().Purger
			require.NoError(t, purger.Purge(t.Context()))
			return purger.DeleteLateParts(t.Context(), purger.Purged(), nil) == nil
		}
		require.False(t, purged())
		for began := time.Now(); !purged(); {
			require.Less(t, time.Since(began), 5*lock)
			time.Sleep(lock / 2)
			l.growIndex(8)
		}
		left, err := l.archive.ListVersions(t.Context(), "shard-")
		require.NoError(t, err)
		for _, shard := range earlier {
			require.NotContains(t, left, shard)
		}
		time.Sleep(lock)
		require.NoError(t, l.indexAll())
		l.requireForgotten()
	})
}

func TestAMergedSegmentHoldsUpOnlyTheErasuresThatItHasEntriesOf(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	l.fill(leastIndexed)
	require.NoError(t, l.settle())
	l.remove("nobody", len(l.wagers))
	absent := l.Applied().Rev
	l.remove("bettor 0.", len(l.wagers))
	present := l.Applied().Rev
	l.growIndex(16)

	view, err := l.Search.look(t.Context())
	require.NoError(t, err)
	merged, _ := view.Cover(l.Snapshot().Packs[0].Sum)
	require.Greater(t, len(merged.Packs), 2*leastIndexed)
	require.GreaterOrEqual(t, merged.ErasedRev, absent)
	require.Less(t, merged.ErasedRev, present)
}

// growIndex adds segments of one pack each, so that some are merged. It makes no purge.
func (l *indexed) growIndex(segments int) {
	for range segments {
		l.save(wager{subject: "another", context: "another"})
		l.fill(0)
		l.packAll()
		archiveAll(l.t, l.newIndexer().Purger)
		require.NoError(l.t, l.indexAll())
	}
}
