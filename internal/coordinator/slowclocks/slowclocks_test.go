package slowclocks

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// A coordinator knows of one verifier's clock.
type coordinator struct {
	proves, seesItKeepTime atomic.Bool
	catalog                *catalog.Catalog
	stop                   func()
}

func (c *coordinator) Proven(time.Duration) (losses roster.Losses) {
	if c.proves.Load() {
		losses.Verifiers = []string{"v1"}
	}
	return losses
}

func (c *coordinator) KeepsTime(string) bool        { return c.seesItKeepTime.Load() }
func (*coordinator) ClockDoubt(time.Duration) error { return nil }

func (c *coordinator) slowAfter(wait time.Duration) []string {
	time.Sleep(wait)
	return Of(c.catalog.Snapshot()).Verifiers
}

func start(t *testing.T, store *catalogtest.Store) *coordinator {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	c := &coordinator{catalog: catalog.New(store), stop: stop}
	require.NoError(t, c.catalog.Update(ctx, func(tx *catalog.Tx) error {
		catalog.Verifiers.Put(tx, "v1", catalog.Verifier{})
		return nil
	}))
	go c.catalog.Follow(ctx)
	go Keep(ctx, c.catalog, c, slog.Default())
	t.Cleanup(func() { time.Sleep(time.Second) }) // The store's last read ignores ctx.
	return c
}

func TestAFindingBindsAllUntilAnyCoordinatorSeesTheClockMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := catalogtest.New()
		finder, other := start(t, store), start(t, store)
		finder.proves.Store(true)
		other.seesItKeepTime.Store(true)
		for range 100 {
			require.Equal(t, []string{"v1"}, other.slowAfter(time.Second), "its own clock may be as slow")
		}
		finder.stop()
		other.stop()
		time.Sleep(time.Second)
		synctest.Wait()
		fences := slices.DeleteFunc(slices.Clone(store.Saved), func(txn ledger.Txn) bool {
			return !slices.ContainsFunc(txn.Put, func(kv ledger.KV) bool { return kv.Key == entry.LastRevocationKey })
		})
		require.Len(t, fences, 1, "the finding stops the saves that are under way, and its renewals do not")

		newcomer := start(t, store)
		require.Equal(t, []string{"v1"}, newcomer.slowAfter(2*clearAfter), "time alone clears nothing")
		newcomer.seesItKeepTime.Store(true)
		require.Empty(t, newcomer.slowAfter(time.Second))
	})
}
