package node

import (
	"context"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"regioncheck/api"
	"regioncheck/internal/coordinator/queue"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
)

func TestTheRoutesAndTheirScopesAreThoseDescribed(t *testing.T) {
	var document struct {
		Paths map[string]map[string]struct{ Security []map[string][]string }
	}
	require.NoError(t, yaml.Unmarshal([]byte(api.OpenAPI), &document))
	described, forCustomers := map[string]api.Scope{}, []string{}
	for path, operations := range document.Paths {
		for method, operation := range operations {
			scope := web.Public
			for _, security := range operation.Security {
				if scopes, keyed := security["apiKey"]; len(scopes) > 0 && scopes[0] == string(api.ScopeCustomer) {
					forCustomers = append(forCustomers, strings.ToUpper(method)+" "+path)
				} else if len(scopes) > 0 {
					scope = api.Scope(scopes[0])
				} else if keyed {
					scope = web.AnyKey
				}
			}
			described[strings.ToUpper(method)+" "+path] = scope
		}
	}

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	unconnected := ledger.NewClient(nil, nil)
	defer unconnected.Close()
	turns := queue.New(1, queue.AfterPendingReads)
	defer turns.Close()
	s, err := (&node{id: new(identity.Identity), metrics: prometheus.NewRegistry()}).newSupervisor(t.Context(), &parts{turns: turns, ledger: datedLedger{unconnected, roster.New(roster.Config{}).NoLater}})
	require.NoError(t, err)
	defer s.listener.Close()
	router := s.routes(ended)
	assert.ElementsMatch(t, forCustomers, router.CustomersRoutes())
	mounted := router.Routes()
	for pattern := range mounted {
		// The console's pages and data are no part of the API.
		if strings.Contains(pattern, "/console") {
			delete(mounted, pattern)
		}
	}
	assert.Equal(t, described, mounted, "api/openapi.yaml must describe every route")
}
