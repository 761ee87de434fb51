package removal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/protocol/wire"
)

func TestNothingExpiresByDefaultTooSoonOrByOneClock(t *testing.T) {
	now := time.Date(2027, 3, 10, 15, 0, 0, 0, time.UTC)
	month, late := &catalog.Tenant{RetentionDays: 30, RetentionSet: now.Add(-day)}, now.AddDate(10, 0, 0)
	want := time.Date(2027, 2, 8, 0, 0, 0, 0, time.UTC)
	for _, clocks := range [][2]time.Time{{now, now}, {late, now}, {now, late}} {
		require.Equal(t, want, cutOff(month, time.Time{}, clocks[0], clocks[1]))
	}
	require.Zero(t, cutOff(month, time.Time{}, now.Add(-time.Second), now), "the period is less than a day old")
	require.Zero(t, cutOff(month, now.Add(-time.Hour), now, now), "the ledger has just been restored")
	require.Zero(t, cutOff(&catalog.Tenant{}, time.Time{}, late, late))
}

func TestOnlyTheTenantsVerdictsFromBeforeTheCutOffExpire(t *testing.T) {
	c := ledgertest.Start(t, 1).Client()
	s, tenant := &Service{Ledger: c, Catalog: catalog.New(c)}, catalog.Tenant{RetentionDays: 30}
	require.NoError(t, s.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		catalog.Tenants.Put(tx, "north", tenant)
		return nil
	}))
	var saved []ledger.Saved
	for n, name := range []string{"south", "north", "north", "north"} {
		time.Sleep(5 * time.Millisecond)
		now := ledgertest.Now(c)
		v, err := c.Save(t.Context(), ledger.Proposal{ID: wire.ChallengeID{0xff, byte(n)}, Tenant: name, Epoch: now.Epoch, ExpiresMs: now.Ms + 600_000})
		require.NoError(t, err)
		saved = append(saved, v)
	}
	expire := func(tenant catalog.Tenant, before time.Time) (kept []int) {
		require.NoError(t, s.expire(t.Context(), "north", tenant, before))
		for n, v := range saved {
			_, found, err := c.Find(t.Context(), v.ID)
			if require.NoError(t, err); found {
				kept = append(kept, n)
			}
		}
		return kept
	}
	require.Equal(t, []int{0, 1, 2, 3}, expire(tenant, time.Now().Add(-day)))
	require.Equal(t, []int{0, 1, 2, 3}, expire(catalog.Tenant{RetentionDays: 3}, time.Now().Add(day)), "the period has been changed meanwhile")
	require.Equal(t, []int{0, 3}, expire(tenant, time.UnixMilli(saved[3].TimeMs)))
	head, err := c.Head(t.Context(), "north")
	require.NoError(t, err)
	require.Equal(t, []any{saved[2].Seq, saved[2].Chain}, []any{head.Expired, head.ExpiredChain})
	require.Equal(t, []int{0}, expire(tenant, time.Now().Add(2*day)))
}
