package coordinator_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
)

// The test stands for a coordinator whose save is held up on its way to the leader.
func TestARevocationStopsTheSavesThatAreOnTheirWay(t *testing.T) {
	lab := labtest.Start(t, sandbox.Config{Coordinators: 1})
	alice, admin, ctx := bettor{t, lab.As(lab.APIKeys[sandbox.Tenant])}, lab.Admin(), t.Context()
	dir, _ := lab.CredentialsDir("coordinator-1")
	id, state, err := credentials.Load(dir)
	require.NoError(t, err)
	direct := ledger.NewClient(id, slices.Collect(maps.Values(state.Cluster.Replicas)))
	defer direct.Close()
	var saves byte
	saveHeldUpBy := func(change func() (any, error)) error {
		judgedBy, err := direct.Changes(ctx, 0, 0)
		require.NoError(t, err)
		_, err = change()
		require.NoError(t, err)
		now := ledgertest.Now(direct)
		saves++
		_, err = direct.Save(ctx, ledger.Proposal{
			ID: wire.ChallengeID{0xff, saves}, Tenant: "other", Epoch: now.Epoch, ExpiresMs: now.Ms + 600_000, CatalogRev: judgedBy.Rev,
		})
		return err
	}

	apiKey, err := admin.CreateAPIKey(ctx, api.NewAPIKey{Tenant: sandbox.Tenant, Scopes: []api.Scope{api.ScopeAudit}})
	require.NoError(t, err)
	require.NoError(t, saveHeldUpBy(func() (any, error) { return admin.RevokeAPIKey(ctx, apiKey.ID) }))
	var sealing api.Key
	require.NoError(t, saveHeldUpBy(func() (any, error) {
		sealing, err = admin.StageKey(ctx, api.KeySealing)
		return nil, err
	}))
	require.ErrorIs(t, saveHeldUpBy(func() (any, error) { return admin.RevokeKey(ctx, sealing.ID, true) }), ledger.ErrStale)

	submission := alice.measure()
	require.ErrorIs(t, saveHeldUpBy(func() (any, error) { return admin.RevokeVerifier(ctx, "abq-1") }), ledger.ErrStale)
	measurements := alice.submit(submission).Evidence.Measurements
	revoked := slices.IndexFunc(measurements, func(m api.Measurement) bool { return m.Verifier == "abq-1" })
	require.False(t, measurements[revoked].Counted)
}
