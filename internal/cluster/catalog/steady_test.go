package catalog_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/steady"
)

// A heardStore has the time that a client of the ledger last heard.
type heardStore struct {
	*catalogtest.Store
	now ledger.Instant
}

func (s *heardStore) Now() ledger.Instant { return s.now }

func TestTheTimeOfAnEpochThatARestoreLostIsNotTakenForSteadyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const startMs = 1000
		dateMs := startMs + (365 * 24 * time.Hour).Milliseconds()
		store := &heardStore{catalogtest.New(), ledger.Instant{Epoch: 3, Ms: dateMs}}
		store.RecordStep(t, steady.Between(3, startMs, true, dateMs))
		c := catalog.New(store)
		for _, store.now.Epoch = range []uint64{3, 5} {
			time.Sleep(time.Millisecond)
			_, err := c.Sync(t.Context())
			require.NoError(t, err)
			require.InDelta(t, startMs, c.SteadyMs(), 10, "in epoch %d", store.now.Epoch)
		}
	})
}
