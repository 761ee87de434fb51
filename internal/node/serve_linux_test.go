package node_test

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/node"
	"regioncheck/internal/pki/identity"
)

func TestMetricsAndHealth(t *testing.T) {
	t.Parallel()
	c := start(t, 1, 1, 4)
	get := func(t require.TestingT, url string) (int, string) {
		response, err := http.Get(url)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, string(body)
	}
	expect := func(url string, status int, text string) {
		t.Helper()
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			got, body := get(t, url)
			require.Equal(t, status, got)
			require.Contains(t, body, text)
		}, patience, tick)
	}
	watched := func(name string) string {
		ops := c.host() + ":19400"
		c.runWith(name, node.Config{Credentials: c.Credentials(name), Data: c.data(name), ListenOps: ops})
		return "http://" + ops
	}
	for _, name := range []string{"v1", "c1", "l1"} {
		c.stop(name)
	}

	coordinator := watched("c1")
	expect(coordinator+"/healthz", http.StatusOK, "ok")
	expect(coordinator+"/readyz", http.StatusServiceUnavailable, "starting")
	for url, metric := range map[string]string{watched("l1"): "regioncheck_ledger_", watched("v1"): "regioncheck_verifier_", coordinator: "regioncheck_coordinator_"} {
		expect(url+"/readyz", http.StatusOK, "ready")
		expect(url+"/metrics", http.StatusOK, "regioncheck_node_ready 1")
		expect(url+"/metrics", http.StatusOK, metric)
	}
}

func TestAPublicCertificateIsShownToClientsOnly(t *testing.T) {
	simtest.Test(t, testAPublicCertificateIsShownToClientsOnly)
}

func testAPublicCertificateIsShownToClientsOnly(t *testing.T) {
	c := start(t, 1, 1, 4)
	public, err := identity.NewAuthority()
	require.NoError(t, err)
	host, _, _ := net.SplitHostPort(strings.TrimPrefix(c.URLs[0], "https://"))
	bought, err := public.NewIdentity(identity.Coordinator, "public", []string{host})
	require.NoError(t, err)
	dir := t.TempDir()
	require.NoError(t, bought.Save(dir))

	c.stop("c1")
	pair := filepath.Join(dir, "node.pem")
	c.runWith("c1", node.Config{Credentials: c.Credentials("c1"), TLSCert: pair, TLSKey: pair})
	c.await("status", "--ca", filepath.Join(dir, identity.TrustFile))
	c.refused(1, "unknown authority", "status")
	verifier, _ := c.credentialsOf("v1")
	require.False(t, c.checkInFails(verifier))
}

func TestAnEmptiedLedgerIsNotQuietlyBegunAgain(t *testing.T) {
	simtest.Test(t, testAnEmptiedLedgerIsNotQuietlyBegunAgain)
}

func testAnEmptiedLedgerIsNotQuietlyBegunAgain(t *testing.T) {
	c := start(t, 1, 1, 4)
	c.stop("l1")
	require.NoError(t, os.RemoveAll(c.data("l1")))
	// With its credentials as they were installed, the replica founds a ledger again. Only the coordinator can notice.
	_, state := c.credentialsOf("l1")
	state.Founder = true
	require.NoError(t, os.Remove(filepath.Join(c.Credentials("l1"), "ledger-progress")))
	require.NoError(t, state.Save(c.Credentials("l1")))
	c.stop("c1")
	// With its marks, it might first have the replica stop as one that was rolled back.
	require.NoError(t, os.Remove(filepath.Join(c.Credentials("c1"), "ledger-marks")))
	c.run("l1")
	log := make(lines, 100)
	c.runWith("c1", node.Config{Credentials: c.Credentials("c1"), Log: slog.New(slog.NewTextHandler(log, nil))})
	for timeout := time.After(patience); ; {
		select {
		case line := <-log:
			if strings.Contains(line, "the ledger holds no cluster") {
				c.refused(4, "connection refused", "tenants", "list")
				return
			}
		case <-timeout:
			t.Fatal("the coordinator never said that the ledger is empty")
		}
	}
}

// lines passes on what is written to it, and drops what nobody has room for.
type lines chan string

func (l lines) Write(p []byte) (int, error) {
	select {
	case l <- string(p):
	default:
	}
	return len(p), nil
}
