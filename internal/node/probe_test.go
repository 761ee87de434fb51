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
