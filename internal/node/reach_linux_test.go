package node_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/node"
	"regioncheck/internal/pki/sig"
)

// forward relays UDP. It sends from the address at which the system would, until disguise is called, and then from its own,
// as a proxy in front of a verifier does.
func forward(t *testing.T, front, back string) (disguise func()) {
	t.Helper()
	listener, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(front)))
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var disguised atomic.Bool
	go func() {
		inners := map[string]*net.UDPConn{}
		for packet := make([]byte, 1500); t.Context().Err() == nil; {
			n, from, err := listener.ReadFromUDP(packet)
			if err != nil {
				continue
			}
			if inners[from.String()] == nil {
				source := &net.UDPAddr{}
				if disguised.Load() {
					source.IP = listener.LocalAddr().(*net.UDPAddr).IP
				}
				inner, err := net.DialUDP("udp", source, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(back)))
				if err != nil {
					continue
				}
				inners[from.String()] = inner
				context.AfterFunc(t.Context(), func() { _ = inner.Close() })
				go func() {
					for reply := make([]byte, 1500); t.Context().Err() == nil; {
						if n, err := inner.Read(reply); err == nil {
							_, _ = listener.WriteToUDP(reply[:n], from)
						}
					}
				}()
			}
			_, _ = inners[from.String()].Write(packet[:n])
		}
	}()
	return func() { disguised.Store(true) }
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

// addVerifier runs one more, with a WebSocket.
func (c *cluster) addVerifier(name, host string, config node.Config) {
	token := c.must("verifiers", "add", name, "--address", host+":17402", "--websocket", "wss://"+host+":17403",
		"--metro", name, "--position", "10.01,10", "--error-km", "10")
	c.must("join", c.Credentials(name), "--token-file", c.file(token))
	config.Credentials = c.Credentials(name)
	c.runWith(name, config)
}

func TestEveryCoordinatorFindsAForwarderOnceItSpoilsACheckAtOne(t *testing.T) {
	t.Parallel()
	c := start(t, 1, 2, 4)
	host := c.host()
	disguise := forward(t, host+":17402", host+":17404")
	c.addVerifier("forwarded", host, node.Config{Listen: host + ":17404"})
	c.awaitHealth()
	c.must("verifiers", "drain", "v1") // so that every check needs the new one
	time.Sleep(5 * time.Second)        // Both coordinators have now had an exchange with it, and only ping.
	disguise()
	found := func(url string) bool {
		_, stdout, _ := c.command("status", "--url", url)
		return strings.Contains(stdout, "address_rewritten")
	}
	// On a busy machine a check may lack a report, which also makes the coordinator test the verifier. No check then has it again.
	require.Eventually(t, func() bool {
		_, stdout, _ := c.command("check", "wide", "--url", c.URLs[0], "--api-key", c.tenantKey, "--subject", rand.Text())
		return strings.Contains(stdout, "address_mismatch") || found(c.URLs[0])
	}, patience, tick)
	spoiled := time.Now()
	for _, url := range c.URLs {
		// The next exchange that is merely due is at least 30 s after the last.
		require.Eventually(t, func() bool { return found(url) }, 20*time.Second, tick)
	}
	t.Log("found after", time.Since(spoiled))
}

func TestVerifiersThatProversCannotUseAreNamedAndNotPicked(t *testing.T) {
	t.Parallel()
	c := start(t, 1, 1, 4)
	add := c.addVerifier
	blocked, forwarded, expired := c.host(), c.host(), c.host()
	add("blocked", blocked, node.Config{Listen: blocked + ":17404"})
	forward(t, forwarded+":17402", forwarded+":17404")()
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
