//go:build known

package removal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/steady"
)

func TestKnownALeastAgeHoldsWhenEveryClockIsAhead(t *testing.T) {
	now := time.Now()
	saved := now.AddDate(-1, 0, 0)
	store := catalogtest.New()
	store.RecordStep(t, steady.Between(2, saved.Add(time.Minute).UnixMilli(), true, now.UnixMilli()))
	s := &Service{Ledger: datedLog{Ledger: stopped{nowMs: now.UnixMilli()}, dates: []time.Time{saved}}, Catalog: catalog.New(store)}
	b, err := s.boundAt(t.Context(), "north", ledger.Head{Seq: 1}, 30*day, now.Add(-30*day))
	require.NoError(t, err)
	knowntest.Fails(t, "least-age-with-all-clocks-ahead", func(t require.TestingT) { require.Zero(t, b.last.Seq) })
}
