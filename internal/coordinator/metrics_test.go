package coordinator

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
)

// counts returns a counter's series, each by its labels' values.
func counts(t *testing.T, registry prometheus.Gatherer, name string) map[string]float64 {
	t.Helper()
	families, err := registry.Gather()
	require.NoError(t, err)
	series := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			var labels []string
			for _, label := range metric.GetLabel() {
				labels = append(labels, label.GetValue())
			}
			if family.GetName() == name {
				series[strings.Join(labels, "/")] = metric.GetCounter().GetValue()
			}
		}
	}
	return series
}

func TestEveryAskIsCountedOnceEvenInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, registry := newRig(t), prometheus.NewRegistry()
		r.metrics = newMetrics(registry, r.admission)
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			catalog.APIKeys.Put(tx, catalog.HashSecret("key"), catalog.APIKey{Tenant: northline, Scopes: []api.Scope{api.ScopeCheck}})
			return nil
		}))
		router := web.NewRouter(r.Catalog)
		r.Mount(router, func() error { return nil })
		post := func(path, key, body string) int {
			request, answer := httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)), httptest.NewRecorder()
			request.Header = http.Header{"Authorization": {"Bearer " + key}, "Content-Type": {"application/json"}}
			router.ServeHTTP(answer, request)
			return answer.Code
		}
		assert.Equal(t, http.StatusBadRequest, post("/v1/challenges", "key", "{}"))
		assert.Equal(t, http.StatusUnauthorized, post("/v1/challenges", "unknown", "{}"))
		assert.Equal(t, http.StatusBadRequest, post("/v1/verdicts/batch", "", "{}"))
		time.Sleep(time.Minute) // in which the ledger says nothing
		assert.Equal(t, http.StatusServiceUnavailable, post("/v1/challenges", "key", "{}"))
		assert.Equal(t, http.StatusServiceUnavailable, post("/v1/challenges/batch", "key", "[{}]"))
		assert.Equal(t, map[string]float64{"/bad_request/northline": 1, "/unauthorized/": 1, "/unavailable/northline": 2},
			counts(t, registry, "regioncheck_asks_total"))
		assert.Equal(t, map[string]float64{"bad_request": 1}, counts(t, registry, "regioncheck_submissions_total"))
	})
}

func TestAVerdictIsCountedOnceThoughNoCoordinatorHeardOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, registry := newRig(t), prometheus.NewRegistry()
		silent := silentLedger{r.ledger, make(chan []ledger.Proposal, 3)}
		r.Ledger, r.metrics = silent, newMetrics(registry, r.admission)
		submission := r.measure()
		var first sync.Once
		for range cap(silent.sent) { // Each is judged afresh, as at another coordinator.
			_, err := r.Submit(t.Context(), submission)
			require.ErrorAs(t, err, new(ledger.UnansweredError))
			p := (<-silent.sent)[0]
			first.Do(func() { r.ledger.saved.Store(p.ID, ledger.Saved{ID: p.ID, TimeMs: silent.Now().Ms, Body: p.Body}) })
		}
		time.Sleep(api.ChallengeLife)
		assert.Equal(t, map[string]float64{"CONFIRMED//US-CO/northline/": 1}, counts(t, registry, "regioncheck_verdicts_total"))
	})
}

func TestTheCountersOfMissedChecksExistBeforeTheFirstIsMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, registry := newRig(t), prometheus.NewRegistry()
		r.metrics = newMetrics(registry, r.admission)
		assert.Equal(t, map[string]float64{"ask": 0, "submission": 0}, counts(t, registry, "regioncheck_missed_total"))

		r.roster.unready.Store(true)
		_, err := r.ask()
		require.Equal(t, api.CodeUnavailable, codeOf(err))
		_, err = r.Submit(t.Context(), &api.Submission{Token: "forged"})
		require.Error(t, err)
		assert.Equal(t, map[string]float64{"ask": 1, "submission": 0}, counts(t, registry, "regioncheck_missed_total"))
	})
}
