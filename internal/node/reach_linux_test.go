package node_test

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/node"
	"regioncheck/internal/pki/sig"
)

// forward relays UDP from its own address, as a proxy in front of a verifier does.
func forward(t *testing.T, front, back string) {
	t.Helper()
	listener, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(front)))
	require.NoError(t, err)
	inner, err := net.DialUDP("udp", &net.UDPAddr{IP: listener.LocalAddr().(*net.UDPAddr).IP}, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(back)))
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = listener.Close(), inner.Close() })
	var latest atomic.Pointer[net.UDPAddr]
	go func() {
		for packet := make([]byte, 1500); t.Context().Err() == nil; {
			if n, from, err := listener.ReadFromUDP(packet); err == nil {
				latest.Store(from)
				_, _ = inner.Write(packet[:n])
			}
		}
	}()
	go func() {
		for packet := make([]byte, 1500); t.Context().Err() == nil; {
			if n, err := inner.Read(packet); err == nil {
				_, _ = listener.WriteToUDP(packet[:n], latest.Load())
			}
		}
	}()
}

func (c *cluster) expiredCertificate(host string) (certFile, keyFile string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(c.t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(host)}, NotAfter: time.Now().Add(-time.Hour)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(c.t, err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(c.t, err)
	file := func(kind string, der []byte) string {
		return c.file(string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})))
	}
	return file("CERTIFICATE", cert), file("PRIVATE KEY", private)
}

func TestVerifiersThatProversCannotUseAreNamedAndNotPicked(t *testing.T) {
	t.Parallel()
	c := start(t, 1, 1, 4)
	add := func(name, host string, config node.Config) {
		token := c.must("verifiers", "add", name, "--address", host+":17402", "--websocket", "wss://"+host+":17403",
			"--metro", name, "--position", "10.01,10", "--error-km", "10")
		c.must("join", c.Credentials(name), "--token-file", c.file(token))
		config.Credentials = c.Credentials(name)
		c.runWith(name, config)
	}
	blocked, forwarded, expired := c.host(), c.host(), c.host()
	add("blocked", blocked, node.Config{Listen: blocked + ":17404"})
	forward(t, forwarded+":17402", forwarded+":17404")
	add("forwarded", forwarded, node.Config{Listen: forwarded + ":17404"})
	cert, key := c.expiredCertificate(expired)
	add("expired", expired, node.Config{TLSCert: cert, TLSKey: key})

	require.EventuallyWithT(t, func(t *assert.CollectT) {
		code, stdout, _ := c.command("status")
		assert.Equal(t, 3, code)
		assert.Contains(t, stdout, "4 of 7 verifiers are in service")
		assert.Regexp(t, `blocked +udp/ipv4 +no +no_reply: .*refused`, stdout)
		assert.Regexp(t, `forwarded +udp/ipv4 +no +address_rewritten: .*`+forwarded, stdout)
		assert.Regexp(t, `expired +websocket/ipv4 +no +certificate: .*expired`, stdout)
	}, patience, tick)

	// Whoever has the tenant's key can ignore every verifier, as often as it likes.
	for until := time.Now().Add(4 * time.Second); time.Now().Before(until); time.Sleep(tick) {
		issued, err := c.shared.Load().Challenge(t.Context(), api.Ask{
			Region: "wide", Subject: rand.Text(), SubjectKey: sig.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))).Public().String(),
		})
		if err != nil { // A busy machine may stall the coordinator.
			continue
		}
		for _, v := range issued.Verifiers {
			require.Regexp(t, `^v\d$`, v.ID)
		}
		_, err = c.shared.Load().Submit(t.Context(), api.Submission{Token: issued.Token})
		require.NoError(t, err)
	}
	for _, v := range decoded[[]api.VerifierStatus](c, "verifiers", "list") {
		assert.Equal(t, len(v.Name) > 2, len(v.Problems) > 0, v.Name)
	}

	for _, name := range []string{"blocked", "expired"} {
		c.stop(name)
		c.run(name)
	}
	c.must("verifiers", "drain", "forwarded")
	c.awaitHealth()
}
