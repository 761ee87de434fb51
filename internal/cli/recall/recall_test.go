package recall

import (
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestADecisionThatWouldDifferIsAChange(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	c := colorado.Check(recordtest.Cheyenne, func(terms *challenge.Terms) {
		terms.NearKm, terms.Device = new(500.0), &api.DevicePosition{Position: api.Point{Lat: 40.9, Lon: -104.8}, AccuracyKm: 0.05}
	})
	record.Decide(c)
	search := Search{Doubted: map[string]bool{}, regions: map[[32]byte]*region.Region{colorado.Region.Hash(): colorado.Region}}
	var listings []api.ListingRecord
	for _, v := range colorado.Verifiers {
		id := challenge.ListingIDOf(v.Listing).String()
		listings, search.Doubted[id] = append(listings, api.ListingRecord{ID: id, Listing: v.Listing}), true
	}
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { assert.NoError(t, json.MarshalWrite(w, listings)) }))
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	var err error
	search.Client, err = client.New(client.Config{URLs: []string{server.URL}, RootCAs: roots})
	require.NoError(t, err)
	defer search.Client.Close()

	var found Verdict
	require.NoError(t, search.examine(t.Context(), api.Record{Body: c.Record.Encode()}, func(v Verdict) error {
		found = v
		return nil
	}))
	assert.Equal(t, []api.Outcome{api.Inconclusive, api.Inconclusive}, []api.Outcome{found.Outcome, found.Without})
	assert.Equal(t, []api.Decision{api.DecisionNear, api.DecisionNeither}, []api.Decision{found.Decision, found.DecisionWithout})
	assert.True(t, found.Changed())
}
