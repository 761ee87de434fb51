//go:build known

package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
)

func TestKnownASliceOutlastsAPowerCutOfTheStoreJustAfterItsPurge(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s, changed := unsyncedPurge(t, slicedVerdicts)
		for name := range changed { // The store has kept neither version.
			s.archive.Objects.Delete(name)
		}
		time.Sleep(syncsAfter + time.Minute)
		snap, err := store.ReadSnapshot(s.Nodes[0].Disk, ledgertest.Dir)
		require.NoError(t, err)
		err = pack.Folder{FS: s.Nodes[0].Disk, Dir: packsDir, Archive: s.archive}.Check(t.Context(), &snap.Packs[0])
		knowntest.Fails(t, "bucket-loses-a-purged-slice", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestKnownAnUnsyncedPurgeIsMadeAgainThoughItsReplicaRestarts(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s, before := unsyncedPurge(t, slicedVerdicts)
		for name, content := range before {
			s.archive.Objects.Store(name, content)
		}
		s.restartWith(s.archive)
		time.Sleep(syncsAfter + time.Minute)
		kept := packtest.Stored{}.AddArchive(t, s.archive).Holding([]byte(forgotten))
		knowntest.Fails(t, "bucket-loses-a-purged-slice", func(t require.TestingT) { require.Empty(t, kept) })
	})
}
