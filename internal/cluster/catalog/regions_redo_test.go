package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/geo/region"
)

// borders uploads to and withdraws from the region a/r.
type borders struct {
	*Catalog
	t     *testing.T
	store *catalogtest.Store
}

func newBorders(t *testing.T, active version.Cluster) borders {
	t.Helper()
	store := catalogtest.NewAt(active)
	return borders{New(store), t, store}
}

func (b borders) upload(shape *region.Region) string { return putRegion(b.t, b.Catalog, "a/r", shape) }

func (b borders) current() string {
	snapshot, err := b.Sync(b.t.Context())
	require.NoError(b.t, err)
	if entry, exists := Regions.Get(snapshot, "a/r"); exists {
		return entry.Current()
	}
	return ""
}

func (b borders) withdraw() {
	hash := b.current()
	require.NoError(b.t, b.Update(b.t.Context(), func(tx *Tx) error {
		_, err := WithdrawRegion(tx, "a/r", hash, time.Time{})
		return err
	}))
}

func (b borders) refused() bool {
	b.current()
	return b.Snapshot().CheckRegion("a", "r") != nil
}

func (b borders) lost() []string {
	regions, _ := b.Snapshot().Lost()
	return regions
}

func (b borders) redo() {
	b.current()
	require.NoError(b.t, b.RedoBorders(b.t.Context()))
	require.Empty(b.t, b.Snapshot().ToRedo())
}

func TestARecoveryServesTheLastBorderOrNone(t *testing.T) {
	shapes := []*region.Region{circle(t, 4, 1, 0), circle(t, 4, 1, 1), circle(t, 4, 1, 2), circle(t, 30_000, 20, 3)}
	var everLost bool
	for seed := range uint64(60) {
		rng, b := rand.New(rand.NewPCG(seed, 0)), newBorders(t, version.Floor)
		var large, want string
		play := func(steps int) {
			for range steps {
				if n := rng.IntN(len(shapes) + 2); n < len(shapes) {
					if hash := b.upload(shapes[n]); n == len(shapes)-1 {
						large = hash
					}
				} else if b.current() != "" {
					b.withdraw()
				}
			}
			want = b.current()
		}
		play(rng.IntN(3))
		backupHasLarge := large != ""
		b.store.Lose(t, func() { play(1 + rng.IntN(4)) })()
		require.True(t, b.current() == want || b.refused(), "seed %d: the old border is served before the redo", seed)
		b.redo()
		lost := want == large && large != "" && !backupHasLarge
		require.Equal(t, lost, b.refused(), "seed %d", seed)
		if everLost = everLost || lost; lost {
			require.Equal(t, []string{fmt.Sprintf("the border %.12s of the region a/r, where asks are refused: run 'regioncheck region upload' again", large)},
				b.lost())
			b.upload(shapes[len(shapes)-1])
		}
		require.Equal(t, want, b.current(), "seed %d", seed)
		require.False(t, b.refused())
		require.Empty(t, b.lost())
	}
	require.True(t, everLost)
}

func TestALostWithdrawalIsMadeAgainAsOne(t *testing.T) {
	b := newBorders(t, version.Floor)
	b.upload(circle(t, 4, 1, 0))
	b.upload(circle(t, 4, 1, 1))
	b.store.Lose(t, b.withdraw)()
	b.redo()
	b.withdraw()
	require.Empty(t, b.current(), "it must not go back to the border that was withdrawn")
}

func TestALateListLeavesABorderThatWasUploadedSince(t *testing.T) {
	for _, since := range []int{0, 2} { // The first is the backup's own.
		b := newBorders(t, version.Floor)
		b.upload(circle(t, 4, 1, 0))
		deliver := b.store.Lose(t, func() { b.upload(circle(t, 30_000, 20, 1)) })
		b.store.Recover()
		want := b.upload(circle(t, 4, 1, since))
		deliver()
		b.redo()
		require.Equal(t, want, b.current())
		require.False(t, b.refused())
	}
}

func TestALostRegionIsNotServedFromASharedOne(t *testing.T) {
	b := newBorders(t, version.Floor)
	putRegion(t, b.Catalog, "/r", circle(t, 4, 1, 0))
	b.store.Lose(t, func() { b.upload(circle(t, 30_000, 20, 1)) })()
	b.redo()
	require.True(t, b.refused())
	require.NoError(t, b.Snapshot().CheckRegion("b", "r"))
}

func TestABorderFromBeforeTheUpgradeOutlastsARestore(t *testing.T) {
	for _, points := range []int{4, 30_000} {
		b := newBorders(t, version.V1)
		finish := func() {
			b.store.Finish()
			b.current()
			require.NoError(t, b.listEarlierBorders(t.Context()))
		}
		b.upload(circle(t, 4, 1, 0))
		var corrected string
		deliver := b.store.Lose(t, func() {
			corrected = b.upload(circle(t, points, 20, 1))
			finish()
		})
		// This lists the old border, since the list with the correction is late.
		deliverOld := b.store.Lose(t, finish)
		b.store.Finish()
		deliver()
		deliverOld()
		b.redo()
		require.Equal(t, points == 4, b.current() == corrected)
		require.Equal(t, points != 4, b.refused())
	}
}
