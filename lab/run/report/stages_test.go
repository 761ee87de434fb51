package report

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/stages"
)

func TestStageTimesAreThoseBetweenTwoReadings(t *testing.T) {
	registry := prometheus.NewRegistry()
	timer := stages.New(registry)
	read := func() StageCounts {
		page := httptest.NewRecorder()
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(page, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
		counts, err := ReadStages(page.Body.Bytes())
		require.NoError(t, err)
		return counts
	}
	timer.Done(stages.Judge, time.Now(), 1000)
	timer.Done(stages.Sign, time.Now(), 1)
	before := read()
	timer.Done(stages.Judge, time.Now().Add(-520*time.Millisecond), 98)
	timer.Done(stages.Judge, time.Now().Add(-time.Hour), 2)
	during := read()
	during.Add(before, -1)

	times := during.Times()
	require.Len(t, times, 1)
	assert.Equal(t, stages.Judge, times[0].Stage)
	assert.InDelta(t, 760, float64(times[0].P50), 260)
	assert.Equal(t, "endless", times[0].P99.String())
	assert.GreaterOrEqual(t, float64(times[0].Mean), 0.98*520+0.02*3_600_000)
}
