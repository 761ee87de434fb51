package roll

import (
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/client"
	"regioncheck/client/operator"
)

// shareAt gives each request to undrain to known, which says whether the cell has all of its verifiers.
func shareAt(t *testing.T, verifiers []string, known func(*http.Request) bool) share {
	t.Helper()
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if known(r) {
			_, _ = w.Write([]byte("[]"))
			return
		}
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(http.StatusNotFound)
		_, _ = w.Write([]byte(`{"code": "not_found", "status": 404}`))
	}))
	t.Cleanup(server.Close)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	service, err := client.New(client.Config{URLs: []string{server.URL}, APIKey: "key", RootCAs: roots})
	require.NoError(t, err)
	return share{Wave: Wave{Verifiers: verifiers}, cell: operator.For(service)}
}

func TestAWaveIsUndrainedThoughOneOfItWasRemoved(t *testing.T) {
	var undrained []string
	s := shareAt(t, []string{"v1", "v2", "v3"}, func(r *http.Request) bool {
		named := r.URL.Query()["node"]
		if slices.Contains(named, "v2") {
			return false
		}
		undrained = append(undrained, named...)
		return true
	})
	require.NoError(t, undrainAll(t.Context(), []share{s}))
	assert.Equal(t, []string{"v1", "v3"}, undrained)
}

func TestACellThatDoesNotAnswerKeepsNoOtherDrained(t *testing.T) {
	undrained := make(chan struct{})
	frozen := shareAt(t, []string{"v1"}, func(r *http.Request) bool {
		select {
		case <-undrained:
		case <-r.Context().Done():
		}
		return true
	})
	well := shareAt(t, []string{"v1"}, func(*http.Request) bool {
		close(undrained)
		return true
	})
	require.NoError(t, undrainAll(t.Context(), []share{frozen, well}))
}
