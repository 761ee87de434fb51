package reach

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/protocol/packets"
)

// A transport is one way in which provers talk to a verifier.
type transport struct {
	name string
	// listed returns the verifier's HOST:PORT or URL for it, if it has one.
	listed func(*catalog.Verifier) string
	dial   func(context.Context, endpoint) (*packets.Conn, error)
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

func dialUDP(_ context.Context, e endpoint) (*packets.Conn, error) {
	conn, err := net.DialUDP("udp", &net.UDPAddr{IP: e.from.AsSlice()}, net.UDPAddrFromAddrPort(e.addr))
	if err != nil {
		return nil, err
	}
	return packets.Datagrams(conn), nil
}

func dialWebSocket(ctx context.Context, e endpoint) (*packets.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: e.from.AsSlice()}}
	return packets.DialWebSocket(ctx, e.listed, &http.Transport{
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return dialer.DialContext(ctx, network, e.addr.String())
		},
		TLSClientConfig: e.tlsConfig(), TLSHandshakeTimeout: testTimeout,
	})
}
