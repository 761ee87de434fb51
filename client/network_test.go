package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

// certified returns a coordinator under an authority of its own, and that authority's PEM.
func certified(t *testing.T) (*httptest.Server, []byte) {
	t.Helper()
	id := identitytest.New(t).Issue(identity.Coordinator, "c1")
	server := httptest.NewUnstartedServer(coordinator(saved))
	cert, err := id.PublicTLS().GetCertificate(nil)
	require.NoError(t, err)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{*cert}}
	t.Cleanup(server.Close)
	return server, identity.EncodeCertificates(id.Trusted()...)
}

func submit(t *testing.T, config client.Config, pem []byte) error {
	t.Helper()
	config.RootCAs = x509.NewCertPool()
	config.RootCAs.AppendCertsFromPEM(pem)
	c, err := client.New(config)
	require.NoError(t, err)
	defer c.Close()
	_, err = c.SubmitOnce(t.Context(), api.Submission{})
	return err
}

func TestTheProxyInTheEnvironmentIsUsed(t *testing.T) {
	server, pem := certified(t)
	server.StartTLS()
	var asked atomic.Value
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Store(r.Method + " " + r.Host)
		far, err := net.Dial("tcp", server.Listener.Addr().String())
		assert.NoError(t, err)
		defer far.Close()
		near, _, err := http.NewResponseController(w).Hijack()
		assert.NoError(t, err)
		defer near.Close()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(near, far) }()
		_, _ = io.Copy(far, near)
	}))
	defer proxy.Close()
	// Loopback is never proxied. This address is, and without a proxy it would still mean the test's own server.
	url := strings.Replace(server.URL, "127.0.0.1", "0.0.0.0", 1)
	for _, variable := range []string{"HTTPS_PROXY", "ALL_PROXY"} {
		nameProxy(t, variable, proxy.URL)
		asked.Store("")
		assert.ErrorContains(t, submit(t, client.Config{URLs: []string{url}}, pem), "not 0.0.0.0")
		assert.Equal(t, "CONNECT "+strings.TrimPrefix(url, "https://"), asked.Load())
	}
}

// nameProxy leaves one variable of the environment to say anything of proxies.
func nameProxy(t *testing.T, variable, url string) {
	t.Helper()
	for _, other := range []string{"HTTPS_PROXY", "ALL_PROXY", "NO_PROXY"} {
		t.Setenv(other, "")
		t.Setenv(strings.ToLower(other), "")
	}
	t.Setenv(variable, url)
}

func TestAProxysAnswerIsNeverTakenForACoordinators(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusForbidden, http.StatusProxyAuthRequired, http.StatusBadGateway} {
		var asked atomic.Int32
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			asked.Add(1)
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(status)
			_, _ = io.WriteString(w, `{"status": 400, "code": "bad_previous", "keys": []}`)
		}))
		t.Cleanup(proxy.Close)
		nameProxy(t, "HTTPS_PROXY", proxy.URL)
		c, err := client.New(client.Config{URLs: []string{"https://c1.test"}})
		require.NoError(t, err)
		t.Cleanup(c.Close)
		_, ofAsk := c.Challenge(t.Context(), api.Ask{})
		_, ofKeys := c.Keys(t.Context())
		for _, err := range []error{ofAsk, ofKeys} {
			require.Error(t, err)
			assert.NotErrorAs(t, err, new(*api.Problem))
		}
		assert.Positive(t, asked.Load())
	}
}

func TestARotatedAuthorityIsTrustedWithoutARestart(t *testing.T) {
	t.Parallel()
	server, pem := certified(t)
	_, old := certified(t)
	server.StartTLS()
	file := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(file, old, 0o600))
	c, err := client.New(client.Config{URLs: []string{server.URL}, CAFile: file})
	require.NoError(t, err)
	defer c.Close()
	trusts := func() bool {
		_, err := c.SubmitOnce(t.Context(), api.Submission{})
		return err == nil
	}
	require.False(t, trusts())
	require.NoError(t, os.WriteFile(file, append([]byte("\ufeff"), pem...), 0o600))
	require.Eventually(t, trusts, time.Minute, 100*time.Millisecond)
	require.NoError(t, os.WriteFile(file, old, 0o600))
	require.Eventually(t, func() bool { return !trusts() }, time.Minute, 100*time.Millisecond, "an open connection outlived its authority")
}

func TestASlowHandshakeIsWaitedFor(t *testing.T) {
	t.Parallel()
	server, pem := certified(t)
	server.TLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(3500 * time.Millisecond) // longer than an answer may take
		return nil, nil                     //nolint:nilnil // keeps the configuration
	}
	server.StartTLS()
	for _, plain := range []bool{false, true} {
		assert.NoError(t, submit(t, client.Config{URLs: []string{server.URL}, Unbatched: plain}, pem))
	}
}

func TestACallDoesNotWaitOutASilentCoordinator(t *testing.T) {
	t.Parallel()
	server, pem := certified(t)
	server.StartTLS()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	began := time.Now()
	for range 3 {
		urls := []string{"https://" + silent.Addr().String(), server.URL, "https://" + silent.Addr().String()}
		require.NoError(t, submit(t, client.Config{URLs: urls}, pem))
	}
	assert.Less(t, time.Since(began), 30*time.Second, "it waited for a connection to time out")
}

// Where a path loses large packets, a small ping would pass and say that all is well.
func TestAPingFillsAPacket(t *testing.T) {
	server, pem := certified(t)
	var padding atomic.Int64
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/ready" {
			padding.Store(int64(len(r.Header.Get("Padding"))))
		}
		coordinator(saved).ServeHTTP(w, r)
	})
	server.StartTLS()
	config := client.Config{URLs: []string{server.URL, server.URL}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(pem)
	c, err := client.New(config)
	require.NoError(t, err)
	defer c.Close()
	require.Eventually(t, func() bool {
		_, err := c.SubmitOnce(t.Context(), api.Submission{})
		return err == nil && padding.Load() > 1500
	}, time.Minute, 10*time.Millisecond)
}

func TestEveryCallEndsWithItsContext(t *testing.T) {
	t.Parallel()
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer frozen.Close()
	url := "https://" + frozen.Addr().String()
	for _, config := range []client.Config{{URLs: []string{url}}, {URLs: []string{url, url}}, {URLs: []string{url}, Sticky: true}} {
		c, err := client.New(config)
		require.NoError(t, err)
		for name, call := range map[string]func(context.Context) error{
			"ask":     func(ctx context.Context) error { return second(c.Challenge(ctx, api.Ask{})) },
			"prepare": func(ctx context.Context) error { return second(c.Prepare(ctx, api.PreparationRequest{})) },
			"submit":  func(ctx context.Context) error { return second(c.Submit(ctx, api.Submission{})) },
			"check":   func(ctx context.Context) error { return second(c.Check(ctx, api.Ask{}, nil)) },
			"keys":    func(ctx context.Context) error { return second(c.Keys(ctx)) },
			"change":  func(ctx context.Context) error { return c.Do(ctx, http.MethodPost, "/v1/tenants", nil, nil) },
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
			began := time.Now()
			assert.ErrorIs(t, call(ctx), context.DeadlineExceeded, name)
			assert.Less(t, time.Since(began), 20*time.Second, "%s waited for the connection to time out", name)
			cancel()
		}
		c.Close()
	}
}

func second[T any](_ T, err error) error { return err }

func TestAnAskThatOneCoordinatorShedsGoesToAnotherWithRoom(t *testing.T) {
	full := result{Problem: api.RetryLater(api.CodeOverloaded, time.Second, "full")}
	c := connect(t, func(string) result { return full }, saved)
	for range 20 {
		_, err := c.SubmitOnce(t.Context(), api.Submission{})
		require.NoError(t, err)
	}
}
