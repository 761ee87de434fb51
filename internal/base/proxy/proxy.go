// Package proxy sends outgoing HTTPS by way of the proxy that the environment names.
package proxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync"

	"golang.org/x/net/http/httpproxy"
)

// Use has a transport, which needs a DialContext and a TLSHandshakeTimeout, honour HTTPS_PROXY, ALL_PROXY and NO_PROXY as
// curl does. A loopback address is never proxied. The system's authorities vouch for an https:// proxy.
func Use(t *http.Transport) {
	config := httpproxy.FromEnvironment()
	config.HTTPSProxy = cmp.Or(config.HTTPSProxy, os.Getenv("all_proxy"), os.Getenv("ALL_PROXY"))
	find, dial := config.ProxyFunc(), t.DialContext
	// net/http would check the proxy against the far server's authorities. So it is told of a plain proxy, and the dial adds TLS.
	var secure sync.Map // from such a proxy's address to its name
	t.Proxy = func(r *http.Request) (*url.URL, error) {
		found, err := find(r.URL)
		if found == nil || found.Scheme != "https" {
			return found, err
		}
		address := net.JoinHostPort(found.Hostname(), cmp.Or(found.Port(), "443"))
		secure.Store(address, found.Hostname())
		return &url.URL{Scheme: "http", User: found.User, Host: address}, nil
	}
	t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		name, isSecure := secure.Load(address)
		if err != nil || !isSecure {
			return conn, err
		}
		ctx, cancel := context.WithTimeout(ctx, t.TLSHandshakeTimeout)
		defer cancel()
		secured := tls.Client(conn, &tls.Config{ServerName: name.(string), MinVersion: tls.VersionTLS12})
		if err := secured.HandshakeContext(ctx); err != nil {
			_ = conn.Close()
			return nil, err
		}
		return secured, nil
	}
}
