package recall

import (
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"slices"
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
	"regioncheck/internal/protocol/wire"
)

func TestADecisionThatWouldDifferIsAChange(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	c := colorado.Check(recordtest.Cheyenne, func(terms *challenge.Terms) {
		terms.NearKm, terms.Device = new(500.0), &api.DevicePosition{Position: api.Point{Lat: 40.9, Lon: -104.8}, AccuracyKm: 0.05}
	})
	record.Decide(c)
	found := examined(t, colorado, c.Record, colorado.Verifiers...)
	assert.Equal(t, []api.Outcome{api.Inconclusive, api.Inconclusive}, []api.Outcome{found.Outcome, found.Without})
	assert.Equal(t, []api.Decision{api.DecisionNear, api.DecisionNeither}, []api.Decision{found.Decision, found.DecisionWithout})
	assert.True(t, found.Changed())
}

func TestAVerdictThatALiarsAnswersVoidedByTheSixthRuleIsFound(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	c := colorado.Carried(recordtest.Denver, recordtest.NewHolder(t, false), nil, nil, nil, nil, nil, func(r *wire.Report) { r.Carried.Answers[0].Signature[40]++ })
	record.Decide(c)
	found := examined(t, colorado, c.Record, colorado.Verifiers[5])
	assert.Equal(t, []api.Outcome{api.Inconclusive, api.Confirmed}, []api.Outcome{found.Outcome, found.Without})
}

// examined returns what a search for the doubted verifiers makes of a record.
func examined(t *testing.T, colorado *recordtest.Colorado, rec *record.Record, doubted ...*record.Verifier) (found Verdict) {
	t.Helper()
	search := Search{Doubted: map[string]bool{}, regions: map[[32]byte]*region.Region{colorado.Region.Hash(): colorado.Region}}
	var listings []api.ListingRecord
	for _, v := range colorado.Verifiers {
		id := challenge.ListingIDOf(v.Listing).String()
		listings, search.Doubted[id] = append(listings, api.ListingRecord{ID: id, Listing: v.Listing}), slices.Contains(doubted, v)
	}
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { assert.NoError(t, json.MarshalWrite(w, listings)) }))
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	var err error
	search.Client, err = client.New(client.Config{URLs: []string{server.URL}, RootCAs: roots})
	require.NoError(t, err)
	defer search.Client.Close()

	require.NoError(t, search.examine(t.Context(), api.Record{Body: rec.Encode()}, func(v Verdict) error {
		found = v
		return nil
	}))
	return found
}
