package removal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/steady"
)

func TestALeastAgeHoldsWhenEveryClockIsAhead(t *testing.T) {
	for name, measured := range map[string]bool{"the clocks leap": true, "all start on wrong clocks": false} {
		now := time.Now()
		saved := now.AddDate(-1, 0, 0)
		store := catalogtest.New()
		store.RecordStep(t, steady.Between(2, saved.Add(time.Minute).UnixMilli(), measured, now.Add(-time.Minute).UnixMilli()))
		_, err := newRigOn(t, nil, store).holder.SetLeastAge(t.Context(), 30)
		require.NoError(t, err)
		s := &Service{Ledger: datedLog{Ledger: stopped{nowMs: now.UnixMilli()}, dates: []time.Time{saved}}, Catalog: catalog.New(store)}
		b, err := s.boundAtLeastAge(t.Context(), "north", ledger.Head{Seq: 1}, 30*day, now)
		require.NoError(t, err)
		require.Zero(t, b.last.Seq, name)
	}
}
