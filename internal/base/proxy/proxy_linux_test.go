package proxy_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/proxy"
)

func TestTheSystemsAuthoritiesVouchForAnHTTPSProxy(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(t, "CONNECT c1.test:443", r.Method+" "+r.Host)
		w.WriteHeader(http.StatusTeapot)
	}))
	defer server.Close()
	file := filepath.Join(t.TempDir(), "system.pem")
	require.NoError(t, os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("SSL_CERT_FILE", file)
	t.Setenv("NO_PROXY", "other.test")
	t.Setenv("no_proxy", "other.test")
	for url, want := range map[string]string{server.URL: "teapot", strings.Replace(server.URL, "127.0.0.1", "localhost", 1): "not localhost"} {
		t.Setenv("HTTPS_PROXY", url)
		t.Setenv("https_proxy", url)
		transport := &http.Transport{DialContext: new(net.Dialer).DialContext, TLSHandshakeTimeout: time.Minute, TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}}
		proxy.Use(transport)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://c1.test", nil)
		require.NoError(t, err)
		_, err = transport.RoundTrip(request) //nolint:bodyclose // There is none.
		assert.ErrorContains(t, err, want)
	}
}
