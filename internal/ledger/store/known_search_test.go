//go:build known

package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

func TestKnownASearchMissesThatAnOlderPackWasRedactedBeforeItWasIndexed(t *testing.T) {
	search := func(active version.Cluster) error {
		l := newIndexedAt(t, active)
		l.fill(2)
		l.remove("guest 0.", len(l.wagers)) // The forger has a real erasure to point to.
		require.NoError(t, l.settle())
		query := entry.Query{Subject: "bettor 0."}
		all, err := l.find(l.Read, query)
		require.NoError(t, err)
		info := l.Snapshot().Packs[0]
		whole, err := pack.ReadObject(t.Context(), l.archive, info.Name())
		require.NoError(t, err)
		l.archive.Objects.Store(info.Name(), without(t, query.Subject, info, whole))
		found, err := l.find(l.Read, query)
		require.Less(t, len(found), len(all))
		return err
	}
	require.ErrorIs(t, search(version.V4), pack.ErrUnexplained)
	err := search(version.V3)
	knowntest.Fails(t, "pack-altered-before-index", func(t require.TestingT) { require.Error(t, err) })
}
