package watch

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/redaction"
)

func TestVerdictsThatExpireAtARestoreAreCountedFirstOrElseUnrecorded(t *testing.T) {
	for _, counted := range []bool{true, false} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("honest", "abroad")
		r.rounds(5, map[string]attempt{"honest": honest, "abroad": casper}, 0)
		if counted {
			require.NoError(t, StoreProgress(t.Context(), Config{Ledger: r, Catalog: catalog.New(r.store), Log: slog.New(slog.DiscardHandler)}))
		}
		r.expired = uint64(len(r.saved))
		r.fail(49 * time.Hour)
		r.serve(5 * time.Second)
		r.rounds(1, map[string]attempt{"honest": honest}, 0)
		r.serve(interval)

		statement := r.stated("", fromMs)
		if counted {
			require.Len(t, statement.Incidents, 1)
			assert.Equal(t, api.StateOutside, statement.Incidents[0].State)
			assert.Empty(t, statement.Unrecorded)
		} else {
			assert.Empty(t, statement.Incidents)
			assert.Equal(t, []api.Outage{{From: instant(fromMs), To: instant(r.NowMs()).Add(-interval)}}, statement.Unrecorded)
			r.serve(2 * interval)
			assert.Equal(t, []string{"abroad", "honest"}, r.flags(), "silence is counted again")
		}
	}
}

func TestChecksThatAreErasedUncountedRaiseNoAlert(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("erased", "stopped")
	r.rounds(10, map[string]attempt{"erased": honest}, 0)
	// Under a least age, its enrolment stays.
	erasure, err := (&ledger.Removal{ID: "1", Tenant: cobalt, Subject: entry.SubjectHash(cobalt, "erased"), UpTo: 10}).KV()
	require.NoError(t, err)
	_, err = r.store.Txn(t.Context(), ledger.Txn{Put: []ledger.KV{erasure}})
	require.NoError(t, err)
	for i := range r.saved {
		r.saved[i].Body = redaction.Of(r.saved[i].Body).Encode()
	}
	statement := r.stated("", fromMs)
	assert.Equal(t, 10, statement.Erased)
	assert.Empty(t, statement.Incidents)
	assert.Equal(t, []string{"stopped"}, r.flags())
}
