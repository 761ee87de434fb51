package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/coordinator/web"
)

// setTenant asks for those settings for north.
func (s *service) setTenant(t *testing.T, settings string) {
	t.Helper()
	require.NoError(t, s.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		catalog.APIKeys.Put(tx, catalog.HashSecret("admin"), catalog.AdminKey(""))
		return nil
	}))
	router, answer := web.NewRouter(s.Catalog), httptest.NewRecorder()
	router.JSON("PUT /{name}", api.ScopeAdmin, s.putTenant)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/north", strings.NewReader(settings))
	request.Header.Set("Authorization", "Bearer admin")
	request.Header.Set("Content-Type", "application/json")
	router.ServeHTTP(answer, request)
	require.Equal(t, http.StatusOK, answer.Code, answer.Body.String())
}

func TestNoOneSlowClockShortensTheDayBeforeARetentionPeriodApplies(t *testing.T) {
	for _, ledgerAhead := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
		store := catalogtest.New()
		store.Ahead = ledgerAhead
		s := &service{Config: Config{Catalog: catalog.New(store)}}
		s.setTenant(t, `{"retention_days":36}`)
		tenant, _ := catalog.Tenants.Get(s.Catalog.Snapshot(), "north")
		require.WithinDuration(t, time.Now().Add(max(ledgerAhead, 0)), tenant.RetentionSet, time.Hour)
	}
}

func TestATenantHasItsFeedsSaltFromTheStart(t *testing.T) {
	s := &service{Config: Config{Catalog: catalog.New(catalogtest.New())}}
	s.setTenant(t, `{}`)
	_, exists := catalog.FeedSalts.Get(s.Catalog.Snapshot(), "north")
	require.True(t, exists, "or a backup from before its first feed key would lack it")
}
