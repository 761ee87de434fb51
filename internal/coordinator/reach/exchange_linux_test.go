package reach

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier"
)

// A target is a running verifier, and a tester that trusts its certificate.
type target struct {
	tester
	subject
	stop       func()
	handshakes atomic.Int32
}

func start(tb testing.TB, expires time.Time) *target {
	tb.Helper()
	key, err := identity.NewKey()
	require.NoError(tb, err)
	template := &x509.Certificate{IPAddresses: []net.IP{{127, 0, 0, 1}}, NotAfter: expires}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(tb, err)
	cert, err := x509.ParseCertificate(der)
	require.NoError(tb, err)
	t := &target{tester: New(Config{}).prover}
	t.authorities = func() []*x509.Certificate { return []*x509.Certificate{cert} }
	v, err := verifier.New(verifier.Config{
		UDP: "127.0.0.1:0", WebSocket: "127.0.0.1:0",
		Log: slog.New(slog.DiscardHandler),
		TLS: &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			t.handshakes.Add(1)
			return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
		}},
	})
	require.NoError(tb, err)
	cell, err := v.Join("v", ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(tb, err)
	ctx, cancel := context.WithCancel(tb.Context())
	ended := make(chan struct{})
	go func() { _ = v.Run(ctx); close(ended) }()
	t.stop = func() { cancel(); <-ended }
	tb.Cleanup(t.stop)
	t.subject = subject{name: "v", entry: &catalog.Verifier{UDP: v.UDPAddr().String(), WebSocket: "wss://" + v.WebSocketAddr().String()}}
	t.pass = func(id wire.ChallengeID, key sig.PublicKey, _ bool, _, life time.Duration) []byte {
		status := cell.Status()
		return wire.NewPassIssuer(status.PassKey).Issue(wire.Pass{Challenge: id, SubjectKey: key, Run: status.Run, Deadline: status.Clock + life})
	}
	return t
}

func TestAPingStandsInForAnExchangeUntilTheCertificateExpires(t *testing.T) {
	expires := time.Now().Add(exchangeEvery / 3).Truncate(time.Second)
	v := start(t, expires)
	require.Eventually(t, func() bool { // A verifier on a busy machine may give no report.
		v.passed = v.tryAll(t.Context(), v.subject)
		return v.passed[0].seen.IsValid() && v.passed[1].seen.IsValid()
	}, exchangeEvery/3, tick)
	assert.WithinDuration(t, expires, v.passed[1].holdsUntil, time.Second)

	v.handshakes.Store(0)
	assert.Equal(t, v.passed, v.tryAll(t.Context(), v.subject))
	assert.Zero(t, v.handshakes.Load())

	v.passed[1].holdsUntil = time.Now()
	v.tryAll(t.Context(), v.subject)
	assert.EqualValues(t, 1, v.handshakes.Load())

	v.passed[1].holdsUntil = time.Now().Add(time.Hour)
	v.stop()
	for _, o := range v.tryAll(t.Context(), v.subject) {
		assert.Equal(t, api.RouteNoReply, o.Cause, o.Route)
	}
}

func TestANameIsNotLookedUpForEveryTest(t *testing.T) {
	v := start(t, time.Now().Add(time.Hour))
	v.entry.UDP, v.entry.WebSocket = strings.Replace(v.entry.UDP, "127.0.0.1", "v.test", 1), ""
	var lookups int
	v.lookUp = func(context.Context, string) ([]netip.Addr, error) {
		lookups++
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
	}
	scheduled := &Verifier{}
	scheduled.subject = v.subject
	tryInDoubt := func(failures int) {
		scheduled.doubted.Store(true)
		s, _ := scheduled.begin(time.Now())
		scheduled.finish(test{outcomes: v.tryAll(t.Context(), s)}, failures)
	}
	for range 3 {
		tryInDoubt(0)
	}
	require.Len(t, scheduled.passed.outcomes, 2)
	require.Equal(t, 1, lookups)

	scheduled.passed.outcomes[0].holdsUntil = time.Now()
	tryInDoubt(0)
	require.Equal(t, 2, lookups)
	v.entry.UDP = strings.Replace(v.entry.UDP, "v.test", "moved.test", 1)
	tryInDoubt(1)
	require.Equal(t, 3, lookups)
	tryInDoubt(0)
	require.Equal(t, 4, lookups, "a failure may mean that the name has moved")
}

func TestOnlyANameThatDoesNotResolveHasNoAddress(t *testing.T) {
	v := start(t, time.Now().Add(time.Hour))
	v.entry.UDP, v.entry.WebSocket = strings.Replace(v.entry.UDP, "127.0.0.1", "v.test", 1), ""
	earlier := []netip.Addr{netip.MustParseAddr("127.0.0.1")}
	for name, c := range map[string]struct {
		found []netip.Addr
		err   error
		want  []api.RouteCause
	}{
		"the name is gone":          {earlier, &net.DNSError{IsNotFound: true}, []api.RouteCause{api.RouteNoAddress}},
		"it has never resolved":     {nil, &net.DNSError{IsTimeout: true}, []api.RouteCause{api.RouteNoAddress}},
		"the name server is slow":   {nil, sockets.ErrStillLooking, []api.RouteCause{api.RouteUntested}},
		"the name server is silent": {earlier, &net.DNSError{IsTimeout: true}, []api.RouteCause{api.RouteUntested, ""}},
	} {
		v.lookUp = func(context.Context, string) ([]netip.Addr, error) { return c.found, c.err }
		var causes []api.RouteCause
		for _, o := range v.tryAll(t.Context(), v.subject) {
			causes = append(causes, o.Cause)
		}
		assert.Equal(t, c.want, causes, name)
	}
}

// BenchmarkOneTest gives the CPU time of a test of both routes, at the coordinator and the verifier together.
func BenchmarkOneTest(b *testing.B) {
	v := start(b, time.Now().Add(time.Hour))
	cpu := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	for _, kind := range []string{"exchange", "ping"} {
		b.Run(kind, func(b *testing.B) {
			began, last := cpu(), []outcome(nil)
			for b.Loop() {
				last = v.tryAll(b.Context(), v.subject)
			}
			b.ReportMetric(float64(cpu()-began)/1e3/float64(b.N), "cpu-µs/op")
			v.passed = last
		})
	}
}
