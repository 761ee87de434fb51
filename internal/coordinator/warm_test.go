package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/standing"
)

func TestARegionIsPlannedBeforeItsFirstAskAndAgainWhenTheFleetChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go r.KeepWarm(ctx)
		for _, v := range r.colorado.Verifiers[:2] {
			time.Sleep(2 * warmEvery)
			entry, _ := catalog.RegionFor(r.Catalog.Snapshot(), northline, "US-CO")
			shape, decoded := r.Catalog.CachedShape(entry.Current())
			require.True(t, decoded)
			require.Equal(t, standing.Revision(r.Catalog.Snapshot()), shape.Plan.Load().(*planned).fleet.revision)
			require.NoError(t, r.Catalog.Update(ctx, func(tx *catalog.Tx) error {
				catalog.Verifiers.Delete(tx, v.Verifier)
				return nil
			}))
		}
	})
}

func TestANewRegionIsPlannedWithoutWaitingForTheNextRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		before := r.Catalog.Snapshot()
		colorado, _ := catalog.RegionFor(before, northline, "US-CO")
		require.NoError(t, r.Catalog.Update(ctx, func(tx *catalog.Tx) error {
			for id := range catalog.Regions.All(before, "") {
				catalog.Regions.Delete(tx, id)
			}
			return nil
		}))
		go r.KeepWarm(ctx)
		time.Sleep(warmEvery / 4)
		_, decoded := r.Catalog.CachedShape(colorado.Current())
		require.False(t, decoded)

		require.NoError(t, r.Catalog.Update(ctx, func(tx *catalog.Tx) error {
			for id, entry := range catalog.Regions.All(before, "") {
				catalog.Regions.Put(tx, id, *entry)
			}
			return nil
		}))
		time.Sleep(warmEvery / 20)
		_, decoded = r.Catalog.CachedShape(colorado.Current())
		require.True(t, decoded)
	})
}

func TestANewCoordinatorIsNotReadyUntilItHasPlanned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		r.roster.unready.Store(true)
		go r.KeepWarm(ctx)
		synctest.Wait()
		r.roster.unready.Store(false)
		require.ErrorIs(t, r.Ready(), errWarming)
		time.Sleep(firstWarming / 10)
		require.NoError(t, r.Ready())
		entry, _ := catalog.RegionFor(r.Catalog.Snapshot(), northline, "US-CO")
		_, decoded := r.Catalog.CachedShape(entry.Current())
		require.True(t, decoded)
	})
}
