package prover_test

import (
	"context"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
	"regioncheck/prover"
)

// bothVersions resolves every name to 127.0.0.1 and ::1, with no network.
var bothVersions = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	go func() {
		defer server.Close()
		var size uint16
		_ = binary.Read(server, binary.BigEndian, &size)
		query, _ := io.ReadAll(io.LimitReader(server, int64(size)))
		var m dnsmessage.Message
		if m.Unpack(query) != nil {
			return
		}
		answer := dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET}}
		if answer.Body = (&dnsmessage.AResource{A: loopback.As4()}); m.Questions[0].Type == dnsmessage.TypeAAAA {
			answer.Body = &dnsmessage.AAAAResource{AAAA: netip.IPv6Loopback().As16()}
		}
		m.Response, m.Answers = true, []dnsmessage.Resource{answer}
		packed, _ := m.Pack()
		_, _ = server.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packed))), packed...))
	}()
	return client, nil
}}

func TestAHostWithOneIPVersionReachesVerifiersThatHaveBoth(t *testing.T) {
	t.Parallel()
	// With the first it has no IPv4 address. With the others it has both versions, and one leads nowhere.
	ipv6 := netip.IPv6Loopback()
	for _, host := range []struct{ source, works netip.Addr }{{ipv6, ipv6}, {works: ipv6}, {works: loopback}} {
		c := challenge(1)
		conn, err := net.ListenUDP("udp", &net.UDPAddr{}) // both versions, so that the port is this test's in each
		require.NoError(t, err)
		defer conn.Close()
		if probe, err := net.ListenPacket("udp6", "[::1]:0"); err != nil || probe.Close() != nil {
			t.Skip("this machine has no IPv6")
		}
		c.Verifiers[0].UDP = fmt.Sprintf("verifier.test:%d", conn.LocalAddr().(*net.UDPAddr).Port)
		go func() {
			b := make([]byte, wire.MaxPacket)
			for n, from, err := conn.ReadFromUDPAddrPort(b); err == nil; n, from, err = conn.ReadFromUDPAddrPort(b) {
				if from.Addr().Unmap() == host.works {
					p := reply(t, c.Verifiers[0].ID, b[:n])
					_, _ = conn.WriteToUDPAddrPort(p.Append(nil), from)
				}
			}
		}()
		c.Verifiers[0].BoundMicros = 50_000
		reports, err := prover.Prover{SourceIP: host.source, Resolver: bothVersions}.Measure(t.Context(), c, key)
		require.NoError(t, err)
		assert.Len(t, reports, 1, host)
	}
}

func TestTheIPVersionThatTheSystemPrefersGoesFirst(t *testing.T) {
	t.Parallel()
	order, err := bothVersions.LookupNetIP(t.Context(), "ip", "verifier.test")
	require.NoError(t, err)
	conn, err := net.ListenUDP("udp", &net.UDPAddr{})
	require.NoError(t, err)
	defer conn.Close()
	c := challenge(1)
	c.Verifiers[0].UDP = fmt.Sprintf("verifier.test:%d", conn.LocalAddr().(*net.UDPAddr).Port)
	go func() { _, _ = prover.Prover{Resolver: bothVersions}.Measure(t.Context(), c, key) }()
	_, from, err := conn.ReadFromUDPAddrPort(make([]byte, wire.MaxPacket))
	require.NoError(t, err)
	assert.Equal(t, order[0].Unmap(), from.Addr().Unmap())
}

// withWebSockets returns a challenge for five verifiers whose WebSockets work, and a prover that trusts them. Over UDP
// a verifier gets only the packets that the firewall lets out.
func withWebSockets(t *testing.T, firewall func(verifier int, p wire.Packet) bool) (*api.Challenge, prover.Prover) {
	t.Helper()
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{wire.Subprotocol}})
		if err != nil {
			return // The prover has taken another route.
		}
		defer func() { _ = conn.CloseNow() }()
		for _, b, err := conn.Read(t.Context()); err == nil; _, b, err = conn.Read(t.Context()) {
			p := reply(t, r.URL.Path[1:], b)
			_ = conn.Write(t.Context(), websocket.MessageBinary, p.Append(nil))
		}
	}))
	t.Cleanup(server.Close)
	c := challenge(5)
	for i := range c.Verifiers {
		conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		v := &c.Verifiers[i]
		v.UDP, v.WebSocket = conn.LocalAddr().String(), strings.Replace(server.URL, "https", "wss", 1)+"/"+v.ID
		v.ExpectMicros, v.BoundMicros = 125_000, 250_000 // patient with a busy machine
		go func() {
			b := make([]byte, wire.MaxPacket)
			for n, from, err := conn.ReadFromUDPAddrPort(b); err == nil; n, from, err = conn.ReadFromUDPAddrPort(b) {
				if sent, _ := wire.ParsePacket(b[:n]); firewall(i, sent) {
					p := reply(t, v.ID, b[:n])
					_, _ = conn.WriteToUDPAddrPort(p.Append(nil), from)
				}
			}
		}()
	}
	p := prover.Prover{RootCAs: x509.NewCertPool()}
	p.RootCAs.AddCert(server.Certificate())
	return c, p
}

func TestWebSocketsReachTheVerifiersThatUDPDoesNot(t *testing.T) {
	t.Parallel()
	for _, open := range []int{0, 3} {
		c, p := withWebSockets(t, func(verifier int, _ wire.Packet) bool { return verifier < open })
		reports, err := p.Measure(t.Context(), c, keptElsewhere{Signer: key})
		require.NoError(t, err)
		assert.Len(t, reports, 5, "UDP reaches %d", open)
	}
}

func TestOnceUDPHasCutExchangesShortTheNextChallengeTakesWebSockets(t *testing.T) {
	t.Cleanup(prover.ForgetSpoiledUDP)
	c, p := withWebSockets(t, func(_ int, p wire.Packet) bool { return p.Kind == wire.KindHello })
	for _, want := range []int{0, 5} {
		reports, err := p.Measure(t.Context(), c, key)
		require.NoError(t, err)
		assert.Len(t, reports, want)
	}
}
