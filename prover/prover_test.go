package prover_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
	"regioncheck/prover"
)

var loopback = netip.MustParseAddr("127.0.0.1")

// serve gives each of the challenge's verifiers a socket, which replies if
// answering is true. It returns the sources of what they are sent.
func serve(t *testing.T, c *api.Challenge, answering bool) <-chan netip.AddrPort {
	t.Helper()
	sources := make(chan netip.AddrPort, 1000)
	for i := range c.Verifiers {
		conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		target := &c.Verifiers[i]
		target.UDP, target.ExpectMicros, target.BoundMicros = conn.LocalAddr().String(), 2e6, 5e6 // patient with a busy machine
		go func() {
			b := make([]byte, wire.MaxPacket)
			for n, from, err := conn.ReadFromUDPAddrPort(b); err == nil; n, from, err = conn.ReadFromUDPAddrPort(b) {
				if sources <- from; answering {
					p := reply(t, target.ID, b[:n])
					_, _ = conn.WriteToUDPAddrPort(p.Append(nil), from)
				}
			}
		}()
	}
	return sources
}

// keptElsewhere hides a key's type, as a hardware token would.
type keptElsewhere struct {
	crypto.Signer
	failure error
}

func (k keptElsewhere) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	signature, _ := k.Signer.Sign(random, message, opts)
	return signature, k.failure
}

func TestMeasureShowsEveryVerifierOneAddress(t *testing.T) {
	for _, key := range []crypto.Signer{key, keptElsewhere{Signer: key}} {
		c := challenge(6)
		sources := serve(t, c, true)
		reports, err := prover.Measure(t.Context(), c, key)
		require.NoError(t, err)
		assert.Len(t, reports, 6)
		for first := <-sources; len(sources) > 0; {
			assert.Equal(t, first, <-sources)
		}
	}
}

func TestMeasureReachesVerifiersByNameAndLeavesOneThatDoesNotResolve(t *testing.T) {
	c := challenge(3)
	serve(t, c, true)
	c.Verifiers[0].UDP = strings.TrimPrefix(c.Verifiers[0].UDP, loopback.String()) // fails with no query sent
	c.Verifiers[1].UDP = strings.Replace(c.Verifiers[1].UDP, loopback.String(), "localhost", 1)
	reports, err := prover.Measure(t.Context(), c, key)
	require.NoError(t, err)
	assert.Len(t, reports, 2)
}

func TestMeasureReportsAFailingKey(t *testing.T) {
	c, failure := challenge(1), errors.New("token removed")
	serve(t, c, true)
	_, err := prover.Measure(t.Context(), c, keptElsewhere{key, failure})
	assert.ErrorIs(t, err, failure)
}

func TestMeasureStopsWithItsContext(t *testing.T) {
	c := challenge(1)
	sources := serve(t, c, false)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-sources; cancel() }()
	_, err := prover.Measure(ctx, c, key)
	assert.ErrorIs(t, err, context.Canceled)
}

func TestMeasureRefusesABadChallengeBeforeSendingAnything(t *testing.T) {
	_, other, _ := ed25519.GenerateKey(nil)
	_, err := prover.Measure(t.Context(), challenge(1), other)
	assert.ErrorIs(t, err, prover.ErrWrongKey)

	for want, spoil := range map[string]func(*api.Challenge){
		"challenge id": func(c *api.Challenge) { c.ID = "7" },
		"no verifiers": func(c *api.Challenge) { c.Verifiers = nil },
		"pass":         func(c *api.Challenge) { c.Verifiers[0].Pass = nil },
		"address":      func(c *api.Challenge) { c.Verifiers[0].UDP = "" },
	} {
		c := challenge(1)
		spoil(c)
		_, err := prover.Measure(t.Context(), c, key)
		assert.ErrorContains(t, err, want)
	}
}
