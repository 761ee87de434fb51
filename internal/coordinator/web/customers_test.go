package web

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

// customersRouter has a key for each of two labels, and returns the status of a request.
func customersRouter(t *testing.T) (*Router, func(key, pattern string) int) {
	t.Helper()
	rt := routerOn(t, catalogtest.New())
	require.NoError(t, rt.catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		for _, label := range []string{"acme", "zenith"} {
			catalog.APIKeys.Put(tx, catalog.HashSecret(label), catalog.APIKey{Tenant: "a", Scopes: []api.Scope{api.ScopeCustomer}, ServerLabel: label})
		}
		return nil
	}))
	return rt, func(key, pattern string) int {
		answer := httptest.NewRecorder()
		rt.ServeHTTP(answer, request(t.Context(), key, pattern, nil))
		return answer.Code
	}
}

func TestAHeldKeyReachesOnlyTheRoutesThatAreOpenedToIt(t *testing.T) {
	rt, ask := customersRouter(t)
	label := func(r *Request) (any, error) { return r.Label(r.URL.Query()) }
	rt.JSON("GET /any", AnyKey, label)
	rt.JSON("GET /closed", api.ScopeAudit, label)
	rt.JSON("GET /open", api.ScopeAudit, label)
	rt.OpenToCustomers("GET /open")
	for pattern, status := range map[string]int{
		"GET /any": http.StatusForbidden, "GET /closed": http.StatusForbidden, "HEAD /closed": http.StatusForbidden,
		"GET /open": http.StatusOK, "GET /open?label=acme": http.StatusOK, "GET /open?label=zenith": http.StatusForbidden, "GET /open?label=": http.StatusForbidden,
	} {
		assert.Equal(t, status, ask("acme", pattern), pattern)
	}
}

func TestOneCustomerCannotTakeTheOthersShare(t *testing.T) {
	rt, ask := customersRouter(t)
	open := 0
	rt.JSON("GET /other", api.ScopeAudit, func(*Request) (any, error) { return "", nil })
	rt.JSON("GET /deeper", api.ScopeAudit, func(r *Request) (any, error) {
		return "", r.Aside(func() error {
			if open++; open < maxOpenForCustomer {
				assert.Equal(t, http.StatusOK, ask("acme", "GET /deeper"))
				return nil
			}
			assert.NotEqual(t, http.StatusOK, ask("acme", "GET /other"))
			assert.Equal(t, http.StatusOK, ask("zenith", "GET /other"))
			return nil
		})
	})
	rt.OpenToCustomers("GET /deeper", "GET /other")
	assert.Equal(t, http.StatusOK, ask("acme", "GET /deeper"))
	assert.Equal(t, http.StatusOK, ask("acme", "GET /other"))
}
