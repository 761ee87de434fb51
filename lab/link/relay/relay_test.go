package relay_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/link"
	"regioncheck/lab/link/linktest"
	"regioncheck/lab/link/relay"
	"regioncheck/lab/world"
	"regioncheck/prover"
)

var (
	cheyenne = link.Path{Map: world.BestMap(), Position: geo.Point{Lat: 41.14, Lon: -104.82}, Slow: linktest.Slow}
	key      = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signer   = sig.NewSigner(key)
	ask      = api.Ask{SubjectKey: signer.Public().String()}
)

// start returns a client that knows only the relay's URLs and certificates.
func start(t *testing.T, cluster *linktest.Cluster, fleet *link.Fleet) (*client.Client, *x509.CertPool) {
	t.Helper()
	r, err := relay.Start(relay.Config{Path: cheyenne, URLs: []string{cluster.URL}, CA: cluster.CA, Fleet: fleet})
	require.NoError(t, err)
	t.Cleanup(r.Close)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(r.CA()))
	c, err := client.New(client.Config{URLs: r.URLs(), RootCAs: roots})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c, roots
}

func measureByWebSocket(t *testing.T, challenge *api.Challenge, roots *x509.CertPool) (reports [][]byte) {
	t.Helper()
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	for _, target := range challenge.Verifiers {
		//nolint:bodyclose // the library owns the body of a handshake
		conn, _, err := websocket.Dial(t.Context(), target.WebSocket, &websocket.DialOptions{HTTPClient: browser, Subprotocols: []string{wire.Subprotocol}})
		require.NoError(t, err)
		one := *challenge
		one.Verifiers = []api.Target{target}
		session, err := prover.NewSession(&one, signer, func(_ int, packet []byte) {
			require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, packet))
		})
		require.NoError(t, err)
		for session.Tick(0); !session.Done(); {
			_, packet, err := conn.Read(t.Context())
			require.NoError(t, err)
			session.Receive(0, 0, packet)
		}
		reports = append(reports, session.Reports()...)
		_ = conn.CloseNow()
	}
	return reports
}

func TestUnmodifiedProversArePlaced(t *testing.T) {
	t.Parallel()
	cluster := linktest.Start(t)
	c, roots := start(t, cluster, nil)
	for _, transport := range []string{"udp", "websocket"} {
		var submission api.Submission
		var verdict *api.Verdict
		cluster.Undisturbed(func() {
			challenge, err := c.Challenge(t.Context(), ask)
			require.NoError(t, err)
			submission.Token = challenge.Token
			if transport == "udp" {
				submission.Reports, err = prover.Measure(t.Context(), challenge, key)
				require.NoError(t, err)
			} else {
				submission.Reports = measureByWebSocket(t, challenge, roots)
			}
			verdict, err = c.Submit(t.Context(), submission)
			require.NoError(t, err)
			assert.NotEqual(t, api.Confirmed, verdict.Outcome, transport)
			for _, m := range verdict.Evidence.Measurements {
				assert.GreaterOrEqual(t, m.RTTMicros, cheyenne.RoundTrip(cluster.Fleet.Find(m.Verifier)).Microseconds(), transport)
			}
		})
		assert.Len(t, submission.Reports, cluster.Fleet.Len(), transport)
		assert.NotEmpty(t, verdict.Evidence.Measurements, transport)
	}
}

func TestVerifierOfUnknownPositionIsNamed(t *testing.T) {
	t.Parallel()
	c, _ := start(t, linktest.Start(t), link.NewFleet(nil))
	_, err := c.Challenge(t.Context(), ask)
	assert.ErrorContains(t, err, "is not known")
}

func TestCommand(t *testing.T) {
	cluster := linktest.Start(t)
	ca := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(ca, cluster.CA, 0o600))
	t.Setenv("REGIONCHECK_URL", cluster.URL)
	t.Setenv("REGIONCHECK_CA", ca)
	run := func(args ...string) (string, error) {
		var out bytes.Buffer
		command := relay.Command()
		command.SetArgs(args)
		command.SetOut(&out)
		command.SilenceErrors, command.SilenceUsage = true, true
		err := command.ExecuteContext(t.Context())
		return out.String(), err
	}

	out, err := run("--at", "-33.8,151", "--", "sh", "-c", `echo "$REGIONCHECK_URL"; grep -c BEGIN "$REGIONCHECK_CA"; exit 3`)
	var exit *exec.ExitError
	require.ErrorAs(t, err, &exit)
	assert.Equal(t, 3, exit.ExitCode())
	assert.Regexp(t, `^https://127.0.0.1:\d+\n2\n$`, out)
	assert.NotContains(t, out, cluster.URL+"\n")

	// The program says when it is ready, is interrupted, and ends well.
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	ready, says := io.Pipe()
	go func() {
		_, _ = ready.Read(make([]byte, 1))
		interrupt()
	}()
	command := relay.Command()
	command.SetArgs([]string{"--at", "0,0", "--", "sh", "-c", `trap 'exit 0' TERM; echo; while sleep 0.05; do :; done`})
	command.SetOut(says)
	require.NoError(t, command.ExecuteContext(ctx))

	for want, args := range map[string][]string{
		"latitude":          {"--at", "-104.99,39.74"},
		"no map":            {"--at", "0,0", "--map", "pigeon"},
		"--slow":            {"--at", "0,0", "--slow", "0.5"},
		"https://HOST:PORT": {"--at", "0,0", "--url", "localhost"},
		"not a PEM":         {"--at", "0,0", "--ca", os.DevNull},
	} {
		_, err := run(args...)
		assert.ErrorContains(t, err, want)
	}
}
