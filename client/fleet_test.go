package client_test

import (
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
)

func TestAFleetsListRepeatsOnlyThePageThatWasToldRetryLater(t *testing.T) {
	t.Parallel()
	var firsts, seconds atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		refuse := func(code api.Code) {
			problem := api.Refuse(code, "not now")
			problem.RetryAfterMs = 1
			w.WriteHeader(problem.Status)
			_ = json.MarshalWrite(w, problem)
		}
		switch query := r.URL.Query(); {
		case !query.Has("limit"):
			refuse(api.CodeTooLarge)
		case !query.Has("after"):
			firsts.Add(1)
			_ = json.MarshalWrite(w, api.FleetStatus{Servers: make([]api.ServerStatus, 2), Next: "second"})
		case seconds.Add(1) <= 3:
			refuse(api.CodeUnavailable)
		default:
			_ = json.MarshalWrite(w, api.FleetStatus{Servers: make([]api.ServerStatus, 1)})
		}
	}))
	defer server.Close()
	config := client.Config{URLs: []string{server.URL}, RootCAs: x509.NewCertPool(), Unbatched: true}
	config.RootCAs.AddCert(server.Certificate())
	c, err := client.New(config)
	require.NoError(t, err)
	defer c.Close()

	status, err := c.FleetStatus(t.Context(), api.FleetQuery{})
	require.NoError(t, err)
	assert.Len(t, status.Servers, 3)
	assert.EqualValues(t, 1, firsts.Load())
}
