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

func TestAHostWithOnlyIPv6ReachesVerifiersThatHaveBoth(t *testing.T) {
	t.Parallel()
	// With the first it has no IPv4 address. With the second it has one that leads nowhere.
	for _, source := range []netip.Addr{netip.IPv6Loopback(), {}} {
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
				if from.Addr() == netip.IPv6Loopback() {
					p := reply(t, c.Verifiers[0].ID, b[:n])
					_, _ = conn.WriteToUDPAddrPort(p.Append(nil), from)
				}
			}
		}()
		c.Verifiers[0].BoundMicros = 50_000
		reports, err := prover.Prover{SourceIP: source, Resolver: bothVersions}.Measure(t.Context(), c, key)
		require.NoError(t, err)
		assert.Len(t, reports, 1, source)
	}
}

func TestWhereUDPIsBlockedWebSocketsAreUsed(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{wire.Subprotocol}})
		assert.NoError(t, err)
		defer func() { _ = conn.CloseNow() }()
		for _, b, err := conn.Read(t.Context()); err == nil; _, b, err = conn.Read(t.Context()) {
			p := reply(t, r.URL.Path[1:], b)
			_ = conn.Write(t.Context(), websocket.MessageBinary, p.Append(nil))
		}
	}))
	defer server.Close()
	c := challenge(5)
	serve(t, c, false)
	for i := range c.Verifiers {
		v := &c.Verifiers[i]
		v.WebSocket, v.BoundMicros = strings.Replace(server.URL, "https", "wss", 1)+"/"+v.ID, 50_000
	}
	p := prover.Prover{RootCAs: x509.NewCertPool()}
	p.RootCAs.AddCert(server.Certificate())
	reports, err := p.Measure(t.Context(), c, keptElsewhere{Signer: key})
	require.NoError(t, err)
	assert.Len(t, reports, 5)
}
