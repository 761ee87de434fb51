package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTheSnapshotOfARolledBackLedgerIsRefused(t *testing.T) {
	t.Parallel()
	fill := func(disk vfs.FS, fromMs int64, count uint64) *Store {
		f := &fixture{t: t, Store: mustOpenSmall(t, disk, nil)}
		t.Cleanup(func() { require.NoError(t, f.Close()) })
		for n := range count {
			f.commit(saves(fromMs+int64(n), proposal(fromMs, n, "ann")))
		}
		require.NoError(t, shrink(t.Context(), f.Store))
		return f.Store
	}
	same, later := vfs.NewMem(), vfs.NewMem()
	fill(same, 1000, 200)
	fill(later, 9000, 200)
	for _, count := range []uint64{5, 80, 180} { // with no snapshot, with one, and with entries past the peer's
		behind := fill(vfs.NewMem(), 1000, count)
		_, err := behind.Fetch(t.Context(), SourceAt(same, "/"))
		require.NoError(t, err)
		_, err = behind.Fetch(t.Context(), SourceAt(later, "/"))
		require.ErrorContains(t, err, "rolled back", count)
	}
}
