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
