//go:build known

package removal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger/steady"
)

func TestKnownAPeriodThatIsSetWhileEveryClockIsAheadDeletesNothingEarly(t *testing.T) {
	saved := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	ahead := saved.AddDate(1, 0, 0)
	store := catalogtest.New()
	store.RecordStep(t, steady.Between(2, saved.UnixMilli(), true, ahead.UnixMilli()))
	tenants := catalog.New(store)
	_, err := tenants.Sync(t.Context())
	require.NoError(t, err)
	require.NoError(t, tenants.Update(t.Context(), func(tx *catalog.Tx) error {
		catalog.Tenants.Put(tx, "north", catalog.Tenant{RetentionDays: 30, RetentionSet: ahead.Add(day)})
		return nil
	}))
	cut := cutOffIn(tenants.Snapshot(), "north", ahead.Add(3*day))
	knowntest.Fails(t, "least-age-with-all-clocks-ahead", func(t require.TestingT) { require.True(t, cut.Before(saved)) })
}
