package prover_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"regioncheck/internal/protocol/wire"
	"regioncheck/prover"
)

// bothVersions resolves every name to 127.0.0.1 and ::1, with no network.
var bothVersions = resolverThatLoses(0)

func resolverThatLoses(lost dnsmessage.Type) *net.Resolver {
	serve := func(server net.Conn) {
		defer server.Close()
		var size uint16
		_ = binary.Read(server, binary.BigEndian, &size)
		query, _ := io.ReadAll(io.LimitReader(server, int64(size)))
		var m dnsmessage.Message
		if m.Unpack(query) != nil {
			return
		}
		if m.Questions[0].Type == lost {
			_, _ = io.Copy(io.Discard, server)
			return
		}
		answer := dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET}}
		if answer.Body = (&dnsmessage.AResource{A: loopback.As4()}); m.Questions[0].Type == dnsmessage.TypeAAAA {
			answer.Body = &dnsmessage.AAAAResource{AAAA: netip.IPv6Loopback().As16()}
		}
		m.Response, m.Answers = true, []dnsmessage.Resource{answer}
		packed, _ := m.Pack()
		_, _ = server.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packed))), packed...))
	}
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go serve(server)
		return client, nil
	}}
}

func TestALostReplyForOneIPVersionIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	c := challenge(1)
	serve(t, c, true)
	c.Verifiers[0].UDP = strings.Replace(c.Verifiers[0].UDP, loopback.String(), "verifier.test.", 1)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second) // less than a resolver waits
	defer cancel()
	reports, err := prover.Prover{Resolver: resolverThatLoses(dnsmessage.TypeAAAA)}.Measure(ctx, c, key)
	require.NoError(t, err)
	assert.Len(t, reports, 1)
}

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
