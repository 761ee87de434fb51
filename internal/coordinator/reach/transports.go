package reach

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"

	"github.com/coder/websocket"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/protocol/wire"
)

// A transport is one way in which provers talk to a verifier.
type transport struct {
	name string
	// listed returns the verifier's HOST:PORT or URL for it, if it has one.
	listed func(*catalog.Verifier) string
	dial   func(context.Context, endpoint) (*link, error)
}

// transports has every one that a challenge can offer.
var transports = []transport{
	{"udp", func(v *catalog.Verifier) string { return v.UDP }, dialUDP},
	{"websocket", func(v *catalog.Verifier) string { return v.WebSocket }, dialWebSocket},
}

// An endpoint is one address behind what a verifier lists.
type endpoint struct {
	listed      string
	addr        netip.AddrPort
	from        netip.Addr
	authorities func() []*x509.Certificate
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
func (e endpoint) tlsConfig() *tls.Config {
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	for _, authority := range e.authorities() {
		roots.AddCert(authority)
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}
}

// A link carries one exchange's packets. A packet that cannot be sent is lost.
type link struct {
	send    func(packet []byte)
	receive func() ([]byte, error)
	close   func()
}

// listen passes on the packets that arrive until ctx ends, and then the reason that no more will.
func (l *link) listen(ctx context.Context) (<-chan []byte, <-chan error) {
	packets, failed := make(chan []byte), make(chan error, 1)
	go func() {
		for {
			packet, err := l.receive()
			if err != nil {
				failed <- err
				return
			}
			select {
			case packets <- packet:
			case <-ctx.Done():
				return
			}
		}
	}()
	return packets, failed
}

func dialUDP(_ context.Context, e endpoint) (*link, error) {
	conn, err := net.DialUDP("udp", &net.UDPAddr{IP: e.from.AsSlice()}, net.UDPAddrFromAddrPort(e.addr))
	if err != nil {
		return nil, err
	}
	return &link{
		send: func(packet []byte) { _, _ = conn.Write(packet) },
		receive: func() ([]byte, error) {
			packet := make([]byte, wire.MaxPacket+1)
			n, err := conn.Read(packet)
			return packet[:n], err
		},
		close: func() { _ = conn.Close() },
	}, nil
}

func dialWebSocket(ctx context.Context, e endpoint) (*link, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: e.from.AsSlice()}}
	transport := &http.Transport{
		// The transport would let a dial outlast its request.
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", e.addr.String())
		},
		TLSClientConfig: e.tlsConfig(), TLSHandshakeTimeout: testTimeout,
	}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	conn, response, err := websocket.Dial(ctx, e.listed, &websocket.DialOptions{HTTPClient: client, Subprotocols: []string{wire.Subprotocol}}) //nolint:bodyclose // Dial closes it
	if err != nil && response != nil {
		return nil, fmt.Errorf("%w, with %s", errWrongService, response.Status)
	} else if err != nil {
		return nil, err
	}
	return &link{
		send: func(packet []byte) { _ = conn.Write(ctx, websocket.MessageBinary, packet) },
		receive: func() ([]byte, error) {
			_, packet, err := conn.Read(ctx)
			return packet, err
		},
		close: func() { _ = conn.CloseNow() },
	}, nil
}
