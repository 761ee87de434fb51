//go:build known

package store

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/ledger/pack"
)

func TestKnownALostPackHoldsUpNoErasureOfASubjectInOtherPacks(t *testing.T) {
	l := newIndexed(t)
	l.fill(2)
	require.NoError(t, l.settle())
	l.archive.Objects.Delete(l.Snapshot().Packs[0].Name())
	l.remove("bettor 1.", len(l.wagers))
	require.True(t, pack.Lost(l.settle()))
	purger := l.NewPurger(new(sync.Mutex), in(founding))
	require.True(t, pack.Lost(purger.Purge(t.Context())))
	knowntest.Fails(t, "lost-pack-blocks-all-purges", func(t require.TestingT) { require.Zero(t, purger.Pending()) })
}

func TestKnownAShardThatLandsLateIsDeletedThoughTheReplicaRestarts(t *testing.T) {
	l := newIndexed(t)
	l.fill(leastIndexed)
	require.NoError(t, l.settle())
	shards, err := l.archive.List(t.Context(), "shard-")
	require.NoError(t, err)
	late, err := pack.ReadObject(t.Context(), l.archive, shards[0])
	require.NoError(t, err)
	l.remove("", 3) // An expiry has the segment made again.
	require.NoError(t, l.settle())
	require.NoError(t, l.Close())
	l.Store = mustOpenSmall(t, l.opts.FS, l.archive)
	_, kept := l.archive.Objects.LoadOrStore(shards[0], late)
	require.False(t, kept)
	l.remove("bettor 4.", len(l.wagers))
	require.NoError(t, l.settle())
	left, err := l.archive.ListVersions(t.Context(), "shard-")
	require.NoError(t, err)
	knowntest.Fails(t, "late-index-upload", func(t require.TestingT) { require.NotContains(t, left, shards[0]) })
}
