//go:build known

package catalog_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestKnownSmallEditsStarveALongChange(t *testing.T) {
	var long error
	synctest.Test(t, func(t *testing.T) {
		c := catalog.New(catalogtest.New())
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		edit := func(takes time.Duration) error {
			return c.Update(ctx, func(tx *catalog.Tx) error {
				tenant, _ := catalog.Tenants.Read(tx, "a")
				tenant.FreshSeconds++
				catalog.Tenants.Put(tx, "a", tenant)
				return sleep.For(ctx, takes)
			})
		}
		require.NoError(t, edit(2*time.Second))
		go func() {
			for sleep.For(ctx, 250*time.Millisecond) == nil {
				_ = edit(time.Millisecond)
			}
		}()
		long = edit(2 * time.Second)
	})
	knowntest.Fails(t, "edits-starve-list", func(t require.TestingT) { require.NoError(t, long) })
}
