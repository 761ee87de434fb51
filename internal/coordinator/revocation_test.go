package coordinator

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/protocol/challenge"
)

func TestASubmissionWhoseSaveARevocationOvertookIsJudgedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.ledger.delay = 500 * time.Millisecond
		submission, revoked := r.measure(), r.colorado.Verifiers[0]
		time.AfterFunc(r.ledger.delay/2, func() {
			require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
				id := challenge.ListingIDOf(revoked.Listing).String()
				catalog.Listings.Put(tx, id, catalog.Listing{Listing: revoked.Listing, Revoked: time.Now()})
				return nil
			}))
			r.ledger.revokedRev.Store(r.Catalog.Snapshot().Revision())
			r.Keys.CatalogRev.Store(r.Catalog.Snapshot().Revision())
		})
		r.requireUnavailable(submission)
		verdict := r.submit(submission)
		require.NotEqual(t, api.Confirmed, verdict.Outcome)
		require.True(t, slices.ContainsFunc(verdict.Evidence.Measurements, func(m api.Measurement) bool { return m.Reason == api.DiscardRevoked }))
	})
}
