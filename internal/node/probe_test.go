package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAProbeFailsWheneverAnAgentsCallWould(t *testing.T) {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	for name, c := range map[string]struct {
		leafLife, issuerLife time.Duration
		usage                x509.ExtKeyUsage
		status               int
	}{
		"all is well":                {time.Hour, time.Hour, x509.ExtKeyUsageServerAuth, http.StatusOK},
		"its certificate is expired": {-time.Hour, time.Hour, x509.ExtKeyUsageServerAuth, http.StatusOK},
		"its issuer's is expired":    {time.Hour, -time.Hour, x509.ExtKeyUsageServerAuth, http.StatusOK},
		"it is not for a server":     {time.Hour, time.Hour, x509.ExtKeyUsageClientAuth, http.StatusOK},
		"the route fails":            {time.Hour, time.Hour, x509.ExtKeyUsageServerAuth, http.StatusServiceUnavailable},
	} {
		issuer := &x509.Certificate{Subject: pkix.Name{CommonName: "issuer"}, IsCA: true, BasicConstraintsValid: true, NotAfter: time.Now().Add(c.issuerLife)}
		leaf := &x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{c.usage}, NotAfter: time.Now().Add(c.leafLife)}
		shown := tls.Certificate{PrivateKey: private}
		for _, template := range []*x509.Certificate{leaf, issuer} {
			der, err := x509.CreateCertificate(rand.Reader, template, issuer, public, private)
			require.NoError(t, err)
			shown.Certificate = append(shown.Certificate, der)
		}
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(c.status) }))
		server.TLS = &tls.Config{Certificates: []tls.Certificate{shown}, MinVersion: tls.VersionTLS13}
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.StartTLS()
		n := &node{Config: Config{Listen: server.Listener.Addr().String(), TLSCert: "public.pem"}}
		err := n.probe(t.Context())
		assert.Equal(t, name == "all is well", err == nil, "%s: %v", name, err)
		server.Close()
	}
}

func TestAProbeReachesAWildcardAddress(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	_, port, err := net.SplitHostPort(server.Listener.Addr().String())
	require.NoError(t, err)
	for _, host := range []string{"", "0.0.0.0", "::", "localhost"} {
		n := &node{Config: Config{Listen: net.JoinHostPort(host, port), TLSCert: "public.pem"}}
		assert.NoError(t, n.probe(t.Context()), host)
	}
}

func TestAProbeFailsWithItsLoadBalancer(t *testing.T) {
	t.Parallel()
	answering := func(status int, kind string) *httptest.Server {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", kind)
			w.WriteHeader(status)
		}))
		t.Cleanup(server.Close)
		return server
	}
	own, balancer := answering(http.StatusOK, "application/json"), answering(http.StatusOK, "application/json")
	probe := func(public string) error {
		assert.NoError(t, checkPublicURL(public))
		n := &node{Config: Config{Listen: own.Listener.Addr().String(), PublicURL: public}}
		return n.probe(t.Context())
	}
	assert.NoError(t, probe(balancer.URL+"/"))
	assert.NoError(t, probe(answering(http.StatusTooManyRequests, "application/problem+json").URL), "a host can bring that about")
	assert.ErrorContains(t, probe(answering(http.StatusServiceUnavailable, "application/problem+json").URL), "503", "nginx reaches no coordinator")
	assert.ErrorContains(t, probe(strings.Replace(balancer.URL, "127.0.0.1", "localhost", 1)), "not localhost")
	balancer.Close()
	assert.Error(t, probe(balancer.URL))
	for _, wrong := range []string{"localhost:443", "http://localhost", own.URL + "," + own.URL} {
		assert.Error(t, checkPublicURL(wrong), wrong)
	}
}
