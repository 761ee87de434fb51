package reach

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/sockets"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/protocol/packets"
	"regioncheck/internal/protocol/wire"
)

// A transport is one way in which provers talk to a verifier.
type transport struct {
	name string
	// listed returns the verifier's HOST:PORT or URL for it, if it has one.
	listed func(*catalog.Verifier) string
	dial   func(context.Context, *endpoint) (*packets.Conn, error)
	// ping shows that packets still get there and back.
	ping func(context.Context, *endpoint) error
}

const udp, webSocket = "udp", "websocket"

// transports has every one that a challenge can offer.
var transports = []transport{
	{udp, func(v *catalog.Verifier) string { return v.UDP }, dialUDP, pingUDP},
	{webSocket, func(v *catalog.Verifier) string { return v.WebSocket }, dialWebSocket, pingTCP},
}

// An endpoint is one address behind what a verifier lists.
type endpoint struct {
	listed      string
	addr        netip.AddrPort
	from        netip.Addr
	authorities func() []*x509.Certificate
	// expires is set by a dial that has seen certificates.
	expires atomic.Pointer[time.Time]
}

// hostAndPort splits a HOST:PORT or a URL, which was checked when the verifier was listed.
func hostAndPort(listed string) (host string, port uint16) {
	parsed := &url.URL{Host: listed}
	if strings.Contains(listed, "://") {
		parsed, _ = url.Parse(listed)
	}
	number, _ := strconv.ParseUint(cmp.Or(parsed.Port(), "443"), 10, 16)
	return parsed.Hostname(), uint16(number)
}

// tlsConfig trusts what a browser would, and the cluster's own authorities.
func (e *endpoint) tlsConfig() *tls.Config {
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	for _, authority := range e.authorities() {
		roots.AddCert(authority)
	}
	return &tls.Config{
		RootCAs: roots, MinVersion: tls.VersionTLS12,
		CurvePreferences: packets.Curves,
		VerifyConnection: func(state tls.ConnectionState) error {
			first := slices.MinFunc(state.VerifiedChains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
			e.expires.Store(&first.NotAfter)
			return nil
		},
	}
}

func dialUDP(_ context.Context, e *endpoint) (*packets.Conn, error) {
	conn, err := sockets.Default.DialUDP(e.from, e.addr)
	if err != nil {
		return nil, err
	}
	return packets.Datagrams(conn), nil
}

// pingUDP sends a hello with no pass, which a verifier refuses at once.
func pingUDP(ctx context.Context, e *endpoint) error {
	conn, err := sockets.Default.DialUDP(e.from, e.addr)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	hello, reply := wire.Packet{Kind: wire.KindHello, Pass: make([]byte, wire.PassSize)}, make([]byte, wire.MaxPacket)
	_, _ = rand.Read(hello.Challenge[:]) // never fails
	for ctx.Err() == nil {
		_ = conn.SetReadDeadline(time.Now().Add(pingAgain))
		_, _ = conn.Write(hello.Append(nil))
		n, err := conn.Read(reply)
		if kind, id, _ := wire.Peek(reply[:n]); kind == wire.KindRefusal && id == hello.Challenge {
			return nil
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return cmp.Or(err, packets.ErrWrongService)
		}
	}
	return ctx.Err()
}

func pingTCP(ctx context.Context, e *endpoint) error {
	conn, err := dialTCP(ctx, e)
	if err != nil {
		return err
	}
	return conn.Close()
}

func dialTCP(ctx context.Context, e *endpoint) (net.Conn, error) {
	return (&net.Dialer{KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: e.from.AsSlice()}}).DialContext(ctx, "tcp", e.addr.String())
}

func dialWebSocket(ctx context.Context, e *endpoint) (*packets.Conn, error) {
	return packets.DialWebSocket(ctx, e.listed, &http.Transport{
		DialContext:     func(ctx context.Context, _, _ string) (net.Conn, error) { return dialTCP(ctx, e) },
		TLSClientConfig: e.tlsConfig(), TLSHandshakeTimeout: testTimeout,
	})
}
