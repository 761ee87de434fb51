package store

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/search"
)

func TestAShardThatLandsLateIsDeletedThoughTheReplicaRestarts(t *testing.T) {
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
	tombstones, err := search.Tombstones(t.Context(), l.archive)
	require.NoError(t, err)

	for _, needless := range [][]search.Tombstone{nil, tombstones} {
		_, kept := l.archive.Objects.LoadOrStore(shards[0], late)
		require.False(t, kept)
		require.NoError(t, l.NewPurger(new(sync.Mutex), in(founding)).DeleteLateShards(t.Context(), needless))
		left, err := l.archive.ListVersions(t.Context(), "shard-")
		require.NoError(t, err)
		require.NotContains(t, left, shards[0])
	}
	left, err := l.archive.ListVersions(t.Context(), "tombstone-")
	require.NoError(t, err)
	require.Empty(t, left)
	l.requireFound()
}
