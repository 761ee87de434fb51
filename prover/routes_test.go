package prover_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/prover"
)

// A firewall says whether a packet over UDP gets to a verifier, and whether its reply gets back.
type firewall func(verifier int, from netip.Addr, p wire.Packet) (out, back bool)

// fleet is five verifiers with UDP on both IP versions, and WebSockets. As real ones do, they keep an exchange to the path that began it.
type fleet struct {
	prover    prover.Prover
	challenge *api.Challenge
	paths     sync.Map // by exchange
	round     byte     // is in each pass, since a repeated packet can outlast its challenge
	pings     atomic.Int32
	// overTCP is the address that they see on a WebSocket.
	overTCP netip.Addr
}

type exchangeID struct {
	verifier string
	round    byte
}

// newFleet must not be used in parallel, since the prover's memory is the process's.
func newFleet(t *testing.T, overTCP netip.Addr, passes firewall) *fleet {
	t.Helper()
	prover.ForgetTheNetwork()
	t.Cleanup(prover.ForgetTheNetwork)
	f := &fleet{challenge: challenge(5), overTCP: overTCP, prover: prover.Prover{RootCAs: x509.NewCertPool(), Resolver: bothVersions}}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { f.serveWebSocket(t, w, r) }))
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		assert.NotContains(t, hello.SupportedCurves, tls.X25519MLKEM768, "a hello that is too large for some middleboxes")
		return nil, nil //nolint:nilnil // keeps the configuration
	}}
	server.StartTLS()
	t.Cleanup(server.Close)
	f.prover.RootCAs.AddCert(server.Certificate())
	for i := range f.challenge.Verifiers {
		conn, err := net.ListenUDP("udp", &net.UDPAddr{})
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		v := &f.challenge.Verifiers[i]
		v.UDP, v.WebSocket = fmt.Sprint("127.0.0.1:", conn.LocalAddr().(*net.UDPAddr).Port), strings.Replace(server.URL, "https", "wss", 1)+"/"+v.ID
		v.ExpectMicros, v.BoundMicros = 125_000, 250_000 // patient with a busy machine
		go func() {
			b := make([]byte, wire.MaxPacket)
			for n, from, err := conn.ReadFromUDPAddrPort(b); err == nil; n, from, err = conn.ReadFromUDPAddrPort(b) {
				sent, _ := wire.ParsePacket(b[:n])
				if out, back := passes(i, from.Addr().Unmap(), sent); out {
					if answer := f.reply(t, v.ID, from.String(), loopback, b[:n]); back {
						_, _ = conn.WriteToUDPAddrPort(answer, from)
					}
				}
			}
		}()
	}
	return f
}

func (f *fleet) serveWebSocket(t *testing.T, w http.ResponseWriter, r *http.Request) {
	t.Helper()
	conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{wire.Subprotocol}})
	if err != nil {
		return // The prover has taken another route.
	}
	defer func() { _ = conn.CloseNow() }()
	for _, b, err := conn.Read(t.Context()); err == nil; _, b, err = conn.Read(t.Context()) {
		_ = conn.Write(t.Context(), websocket.MessageBinary, f.reply(t, r.URL.Path[1:], "tcp", f.overTCP, b))
	}
}

func (f *fleet) reply(t *testing.T, verifier, path string, seen netip.Addr, b []byte) []byte {
	t.Helper()
	p, _ := wire.ParsePacket(b)
	if p.Kind == wire.KindHello && p.SubjectKey == (sig.PublicKey{}) {
		f.pings.Add(1)
		p = wire.Packet{Kind: wire.KindRefusal, Challenge: id, Refusal: wire.BadPass}
	} else if p.Kind == wire.KindHello && !f.begins(exchangeID{verifier, p.Pass[0]}, path) {
		// A real one is silent until the exchange has run out of time, and then sends its void report.
		p = wire.Packet{Kind: wire.KindReport, Challenge: id, Report: wire.Report{Verifier: verifier, Status: wire.TooFewAnswers, Addr: seen}.Append(nil)}
	} else if p = reply(t, verifier, b); p.Kind == wire.KindReport {
		p.Report = wire.Report{Verifier: verifier, Status: wire.Measured, Addr: seen}.Append(nil)
	}
	return p.Append(nil)
}

// begins reports whether the path is the first to say hello.
func (f *fleet) begins(exchange exchangeID, path string) bool {
	began, _ := f.paths.LoadOrStore(exchange, path)
	return began == path
}

func (f *fleet) newChallenge() {
	f.round++
	for i := range f.challenge.Verifiers {
		f.challenge.Verifiers[i].Pass = append([]byte{f.round}, make([]byte, wire.PassSize-1)...)
	}
}

// expect measures a new challenge for each count of measured reports.
func (f *fleet) expect(t *testing.T, counts ...int) {
	t.Helper()
	for i, want := range counts {
		f.newChallenge()
		reports, err := f.prover.Measure(t.Context(), f.challenge, keptElsewhere{Signer: key})
		require.NoError(t, err)
		assert.Equal(t, want, prover.CountMeasured(reports), "challenge %d", i)
	}
}

func reaching(verifiers int) firewall {
	return func(verifier int, _ netip.Addr, _ wire.Packet) (bool, bool) { return verifier < verifiers, true }
}

func TestWebSocketsReachTheVerifiersThatUDPDoesNot(t *testing.T) {
	for _, open := range []int{0, 3} {
		newFleet(t, loopback, reaching(open)).expect(t, 5)
	}
}

func TestReportsFromAnotherAddressDoNotFillIn(t *testing.T) {
	newFleet(t, netip.MustParseAddr("192.0.2.1"), reaching(3)).expect(t, 3)
}

func TestOnceUDPHasCutExchangesShortTheNextChallengeTakesWebSockets(t *testing.T) {
	newFleet(t, loopback, func(_ int, _ netip.Addr, p wire.Packet) (bool, bool) { return p.Kind == wire.KindHello, true }).expect(t, 0, 5)
}

func (f *fleet) silenceWebSockets(t *testing.T) {
	t.Helper()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = silent.Close() })
	for i := range f.challenge.Verifiers {
		f.challenge.Verifiers[i].WebSocket = "wss://" + silent.Addr().String()
	}
}

func TestSilenceIsNoErrorIfTimeRunsOutOnTheWebSockets(t *testing.T) {
	f := newFleet(t, loopback, reaching(0))
	f.silenceWebSockets(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	reports, err := f.prover.Measure(ctx, f.challenge, key)
	require.NoError(t, err)
	assert.Empty(t, reports)
}

func TestWebSocketsThatAreBlockedDoNotKeepTheProverFromUDP(t *testing.T) {
	var healed atomic.Bool
	f := newFleet(t, loopback, func(_ int, _ netip.Addr, p wire.Packet) (bool, bool) {
		return healed.Load() || p.Kind == wire.KindHello, true
	})
	f.silenceWebSockets(t)
	f.expect(t, 0)
	healed.Store(true)
	f.newChallenge()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // less than a connection may take
	defer cancel()
	reports, err := f.prover.Measure(ctx, f.challenge, key)
	require.NoError(t, err)
	assert.Len(t, reports, 5)
}

func TestWhileRepliesOverUDPAreDroppedChallengesTakeWebSockets(t *testing.T) {
	var healed atomic.Bool
	f := newFleet(t, loopback, func(int, netip.Addr, wire.Packet) (bool, bool) { return true, healed.Load() })
	f.expect(t, 5, 5)
	healed.Store(true)
	f.expect(t, 5)
	pings := f.pings.Load()
	f.expect(t, 5)
	assert.Less(t, f.pings.Load(), pings+5, "it still doubts UDP")
	path, _ := f.paths.Load(exchangeID{"v0", f.round})
	assert.Contains(t, path, "127.0.0.1")
}

func TestRepliesThatComeToBeDroppedCostOneChallenge(t *testing.T) {
	var broken atomic.Bool
	f := newFleet(t, loopback, func(int, netip.Addr, wire.Packet) (bool, bool) { return true, !broken.Load() })
	f.expect(t, 5)
	broken.Store(true)
	f.expect(t, 0, 5)
}

// fleetOnBothVersions has no WebSockets, and only some of its verifiers answer on the IP version that the system prefers.
func fleetOnBothVersions(t *testing.T, onFirst int) *fleet {
	t.Helper()
	if probe, err := net.ListenPacket("udp6", "[::1]:0"); err != nil || probe.Close() != nil {
		t.Skip("this machine has no IPv6")
	}
	order, err := bothVersions.LookupNetIP(t.Context(), "ip", "verifier.test")
	require.NoError(t, err)
	f := newFleet(t, loopback, func(verifier int, from netip.Addr, _ wire.Packet) (bool, bool) {
		return verifier < onFirst || from != order[0].Unmap(), true
	})
	for i := range f.challenge.Verifiers {
		v := &f.challenge.Verifiers[i]
		v.UDP, v.WebSocket = strings.Replace(v.UDP, "127.0.0.1", "verifier.test", 1), ""
	}
	return f
}

func TestAnIPVersionThatReachesTooFewGivesWayToTheOther(t *testing.T) {
	fleetOnBothVersions(t, 3).expect(t, 5, 5)
}

func TestTheIPVersionThatReachedMoreIsTakenWithoutPingingAgain(t *testing.T) {
	f := fleetOnBothVersions(t, 4)
	f.expect(t, 5)
	pings := f.pings.Load()
	f.expect(t, 5, 5, 5)
	assert.Less(t, f.pings.Load(), pings+9, "it still compares the versions")
}

func TestALostReplyForAWebSocketsNameIsNotWaitedFor(t *testing.T) {
	// With both replies, the server is at only one of the name's addresses.
	for _, resolver := range []*net.Resolver{resolverThatLoses(dnsmessage.TypeAAAA), bothVersions} {
		f := newFleet(t, loopback, reaching(0))
		f.prover.Resolver = resolver
		for i := range f.challenge.Verifiers {
			v := &f.challenge.Verifiers[i]
			v.WebSocket = strings.Replace(v.WebSocket, loopback.String(), "example.com", 1) // as in httptest's certificate
		}
		t.Setenv("NO_PROXY", "*")
		ctx, cancel := context.WithTimeout(t.Context(), 4500*time.Millisecond) // less than a resolver waits
		defer cancel()
		reports, err := f.prover.Measure(ctx, f.challenge, key)
		require.NoError(t, err)
		assert.Equal(t, 5, prover.CountMeasured(reports))
	}
}
