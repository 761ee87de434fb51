//go:build known

package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/pack"
)

// These tests show bugs that are open, so they fail. The scripts in lab/known play them.

func TestAPackThatIsPutBackPurgedLeavesNoContextInTheIndex(t *testing.T) {
	l := newIndexed(t)
	l.fill(leastIndexed)
	require.NoError(t, l.settle())
	info := l.Snapshot().Packs[4]
	whole, err := pack.ReadObject(t.Context(), l.archive, info.Name())
	require.NoError(t, err)
	l.remove("bettor 4.", len(l.wagers))
	l.archive.Objects.Store(info.Name(), without(t, "bettor 4.", info, whole))
	require.NoError(t, l.settle())
	l.requireForgotten()
}
