package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestAKeyIsHeldToALabelOnlyWithItsScopeAndFromVersion4(t *testing.T) {
	check := func(at version.Cluster, label string, scopes ...api.Scope) error {
		return catalog.New(catalogtest.NewAt(at)).Update(t.Context(), func(tx *catalog.Tx) error {
			return checkHeld(tx, &catalog.APIKey{ServerLabel: label, Scopes: scopes})
		})
	}
	require.NoError(t, check(version.V4, "acme", api.ScopeCustomer))
	require.NoError(t, check(version.V3, "", api.ScopeAudit))
	require.ErrorContains(t, check(version.V3, "acme", api.ScopeCustomer), "needs cluster version 4")
	require.Error(t, check(version.V4, "", api.ScopeCustomer))
	require.Error(t, check(version.V4, "*", api.ScopeCustomer))
	require.Error(t, check(version.V4, "acme", api.ScopeAudit))
	require.Error(t, check(version.V4, "acme", api.ScopeAudit, api.ScopeCustomer))
}
