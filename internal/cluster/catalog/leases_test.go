package catalog_test

import (
	"crypto/sha256"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

type anyShape struct{}

func (anyShape) Encode() []byte { return []byte("a border") }

func TestAnEndedLeaseIsFinalOnlyOnceTheLedgerHoldsJudgesToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := catalog.New(catalogtest.New())
		check := &catalog.CheckTerms{Tenant: "north", Region: "wide", RegionHash: sha256.Sum256(anyShape{}.Encode())}
		require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
			catalog.Tenants.Put(tx, "north", catalog.Tenant{})
			return catalog.PutRegion(tx, catalog.RegionID("", "wide"), anyShape{}, time.Now())
		}))
		rev := c.Snapshot().Revision()
		go func() { _ = c.EndLeases(t.Context(), []string{"c2"}, rev) }() // What it has done is checked below.
		synctest.Wait()
		ended, final := c.Snapshot().LeaseEnded("c2", rev-1, check)
		require.True(t, ended)
		require.False(t, final)

		time.Sleep(time.Second)
		_, final = c.Snapshot().LeaseEnded("c2", rev-1, check)
		require.True(t, final)
		ended, _ = c.Snapshot().LeaseEnded("c2", rev, check)
		require.False(t, ended, "it had the change")
		ended, _ = c.Snapshot().LeaseEnded("c1", rev-1, check)
		require.False(t, ended)

		before := c.Snapshot().Revision()
		require.NoError(t, c.EndLeases(t.Context(), []string{"c2"}, rev))
		require.Equal(t, before, c.Snapshot().Revision(), "a repeat writes nothing")
	})
}

func TestNoLeaseIsEndedWhileAReplicaMayNotKnowHow(t *testing.T) {
	c := catalog.New(catalogtest.NewAt(version.V4))
	before, err := c.Sync(t.Context())
	require.NoError(t, err)
	require.NoError(t, c.EndLeases(t.Context(), []string{"c2"}, 1))
	require.Equal(t, before.Revision(), c.Snapshot().Revision())
}
