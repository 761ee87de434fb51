package web

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestAnOpenRequestLosesItsPowerWhenItsKeyIsRevoked(t *testing.T) {
	revoke := func(tx *catalog.Tx) error {
		key, _ := catalog.APIKeys.Read(tx, catalog.HashSecret("a"))
		key.Revoked = time.Now()
		catalog.APIKeys.Put(tx, catalog.HashSecret("a"), key)
		return nil
	}
	// elsewhere is another coordinator, so the router's own copy of the catalog does not learn of its changes.
	type handler func(r *Request, elsewhere *catalog.Catalog) (any, error)
	for name, c := range map[string]struct {
		scope  api.Scope
		handle handler
		status int
	}{
		"a read": {api.ScopeAudit, func(r *Request, elsewhere *catalog.Catalog) (any, error) {
			return "secret", elsewhere.Update(r.Context(), revoke)
		}, http.StatusUnauthorized},
		"an ask": {api.ScopeCheck, func(r *Request, _ *catalog.Catalog) (any, error) {
			assert.NoError(t, r.KeyHolds())
			err := r.catalog.Update(r.Context(), revoke)
			assert.Error(t, r.KeyHolds())
			return "secret", err
		}, http.StatusUnauthorized},
		"a change on its way to the ledger": {api.ScopeRegions, func(r *Request, elsewhere *catalog.Catalog) (any, error) {
			return r.Change(func(tx *catalog.Tx) (any, error) {
				catalog.Tenants.Put(tx, "new", catalog.Tenant{})
				return "secret", elsewhere.Update(r.Context(), revoke)
			})
		}, http.StatusUnauthorized},
		"a key that revokes itself": {api.ScopeAdmin, func(r *Request, _ *catalog.Catalog) (any, error) {
			return r.Change(func(tx *catalog.Tx) (any, error) { return "done", revoke(tx) })
		}, http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			store := catalogtest.New()
			rt, elsewhere := routerOn(t, store), catalog.New(store)
			rt.JSON("POST /x", c.scope, func(r *Request) (any, error) { return c.handle(r, elsewhere) })
			answer := httptest.NewRecorder()
			rt.ServeHTTP(answer, request(t.Context(), "a", "POST /x", nil))
			assert.Equal(t, c.status, answer.Code)
			assert.NotContains(t, answer.Body.String(), "secret")
			snapshot, err := elsewhere.Sync(t.Context())
			require.NoError(t, err)
			_, made := catalog.Tenants.Get(snapshot, "new")
			assert.False(t, made)
		})
	}
}

func TestAKeyThatHasExpiredStaysRefusedWhenTheClocksGoBack(t *testing.T) {
	key := catalog.APIKey{Expires: time.Now().Add(time.Hour), Expired: true}
	require.ErrorContains(t, refuseEnded(catalog.New(catalogtest.New()), &key, true), "expired")
}
