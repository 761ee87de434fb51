package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
)

func TestABackupIsSearchedThoughAnotherSubjectHasBeenErasedSince(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		s.save(forgotten)
		kept := s.save("ann")
		remove(t, s.Client(), "nobody") // It makes the replica pack its log.
		awaitPurge(t, s.Cluster)
		time.Sleep(mostLost)
		tape, _ := s.fetch()
		remove(t, s.Client(), forgotten)
		awaitPurge(t, s.Cluster)

		require.NoError(t, backup.Read(t.Context(), tape, "/backup", "/work", s.archive, quietly, func(c *backup.Content) error {
			page, err := c.Read(ledger.Query{Tenant: "north", Subject: "ann", Limit: 10})
			require.NoError(t, err)
			require.Len(t, page.Saved, 1)
			require.Equal(t, kept.ID, page.Saved[0].ID)
			return nil
		}))
	})
}
