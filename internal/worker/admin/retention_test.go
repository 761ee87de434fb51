package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestALateListNeverSetsAPeriodThatWasCorrected(t *testing.T) {
	store := catalogtest.New()
	c := catalog.New(store)
	change := func(edit func(*catalog.Tx, *catalog.Tenant)) {
		_, err := c.Sync(t.Context())
		require.NoError(t, err)
		require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
			tenant, _ := catalog.Tenants.Read(tx, "north")
			edit(tx, &tenant)
			catalog.Tenants.Put(tx, "north", tenant)
			return nil
		}))
	}
	touch := func(_ *catalog.Tx, tenant *catalog.Tenant) { tenant.SubjectRate++ }
	change(touch)
	deliver := store.Lose(t, func() {
		for _, days := range []uint32{3, 3000} {
			change(func(_ *catalog.Tx, tenant *catalog.Tenant) {
				tenant.RetentionDays, tenant.RetentionSet = days, time.Unix(int64(days), 0).UTC()
			})
		}
	})
	change(touch)
	deliver()
	_, err := c.Sync(t.Context())
	require.NoError(t, err)
	saved := len(store.Saved)
	require.NoError(t, RedoRetention(t.Context(), c))
	var periods []string
	for _, txn := range store.Saved[saved:] {
		list, err := txn.List()
		require.NoError(t, err)
		for _, l := range list.Lasting {
			periods = append(periods, l.What)
		}
	}
	require.Equal(t, []string{"set the retention period of north to 3000 days"}, periods)
}

func TestALateListLeavesAPeriodThatWasSetAgainToTheSame(t *testing.T) {
	for settings, want := range map[string]uint32{`{"retention_days":0}`: 0, `{"fresh_seconds":9}`: 1} {
		store := catalogtest.New()
		s := &service{Config: Config{Catalog: catalog.New(store)}}
		synced := func() *catalog.Snapshot {
			snapshot, err := s.Catalog.Sync(t.Context())
			require.NoError(t, err)
			return snapshot
		}
		s.setTenant(t, `{}`)
		deliver := store.Lose(t, func() { s.setTenant(t, `{"retention_days":1}`) })
		store.Recover()
		synced()
		s.setTenant(t, settings)
		deliver()
		synced()
		require.NoError(t, RedoRetention(t.Context(), s.Catalog))
		tenant, _ := catalog.Tenants.Get(synced(), "north")
		require.Equal(t, want, tenant.RetentionDays)
		require.WithinDuration(t, time.Now(), synced().RetentionRedone("north", time.Time{}), time.Hour)
	}
}
