// Package proxy finds the proxy for outgoing HTTPS.
package proxy

import (
	"cmp"
	"net/http"
	"net/url"
	"os"

	"golang.org/x/net/http/httpproxy"
)

// FromEnvironment returns an http.Transport's Proxy. It reads HTTPS_PROXY, ALL_PROXY and NO_PROXY, as curl does, and
// never names a proxy for a loopback address.
func FromEnvironment() func(*http.Request) (*url.URL, error) {
	config := httpproxy.FromEnvironment()
	config.HTTPSProxy = cmp.Or(config.HTTPSProxy, os.Getenv("all_proxy"), os.Getenv("ALL_PROXY"))
	find := config.ProxyFunc()
	return func(r *http.Request) (*url.URL, error) { return find(r.URL) }
}
