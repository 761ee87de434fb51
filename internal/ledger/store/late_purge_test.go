package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

func TestALateExpiryReachesALostHistorysPacks(t *testing.T) {
	l := newForcedLedger(t, nil)
	l.startAt(aheadMs)
	l.save(entry.KindSave, "ann ahead")
	expiry := l.removalOfAll()["expiry"]
	l.purge(erasureOf("nobody", expiry.UpTo))
	l.timeMs = recoveredMs
	l.force()
	l.startAt(recoveredMs)
	l.takeLate(expiry)
	l.wait()
	require.NoError(t, shrink(t.Context(), l.Store))
	require.Empty(t, l.left())
}

func TestAShardThatLandsAfterItsSegmentWasDeletedIsDeletedToo(t *testing.T) {
	l := newIndexed(t)
	l.fill(leastIndexed)
	require.NoError(t, l.settle())
	shards, err := l.archive.List(t.Context(), "shard-")
	require.NoError(t, err)
	late, err := pack.ReadObject(t.Context(), l.archive, shards[0])
	require.NoError(t, err)
	l.remove("", 3) // An expiry has the segment made again.
	require.NoError(t, l.settle())
	_, kept := l.archive.Objects.LoadOrStore(shards[0], late)
	if kept {
		t.Fatal("the segment was not deleted")
	}
	l.remove("bettor 4.", len(l.wagers))
	require.NoError(t, l.settle())
	left, err := l.archive.ListVersions(t.Context(), "shard-")
	require.NoError(t, err)
	require.NotContains(t, left, shards[0])
}
