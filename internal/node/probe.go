package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"regioncheck/internal/base/sockets"
)

// probe makes an agent's first call to this coordinator's listener, and then to the public URL if it has one.
//
// With --public-url, a failure of the load balancer is an outage, and raises no alert about each server. It is off by default, since
// only the operator knows that address and whether coordinators can call it. See journal/measured-statements.md.
func (n *node) probe(ctx context.Context) error {
	if err := n.probeListener(ctx); err != nil || n.PublicURL == "" {
		return err
	}
	return probeURL(ctx, n.PublicURL)
}

func (n *node) probeListener(ctx context.Context) error {
	_, err := askTime(ctx, "https://"+n.Listen, func(_ string, shown []*x509.Certificate) error {
		if n.TLSCert != "" {
			return checkChain(shown)
		}
		return nil
	})
	return err
}

// probeURL takes a refusal for load as an answer. It shows that the way there works, and a host could bring it about:
// behind a load balancer, all callers without a key share one allowance.
func probeURL(ctx context.Context, public string) error {
	refused, err := askTime(ctx, strings.TrimSuffix(public, "/"), func(host string, shown []*x509.Certificate) error {
		return errors.Join(shown[0].VerifyHostname(host), checkChain(shown))
	})
	if refused {
		return nil
	}
	return err
}

func checkPublicURL(stated string) error {
	if parsed, err := url.Parse(stated); stated != "" && (err != nil || parsed.Scheme != "https" || parsed.Hostname() == "" || strings.ContainsAny(stated, ",?#")) {
		return fmt.Errorf("--public-url must be one URL such as https://regioncheck.example.com, and is %q", stated)
	}
	return nil
}

// askTime calls a service on a new connection. refused says that the call was turned away for load.
func askTime(ctx context.Context, service string, check func(host string, shown []*x509.Certificate) error) (refused bool, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, service+"/v1/agent/time", nil)
	if err != nil {
		return false, err
	}
	secure := &tls.Config{InsecureSkipVerify: true} //nolint:gosec // It sends nothing secret, and does not know which issuers agents trust.
	secure.VerifyConnection = func(state tls.ConnectionState) error { return check(request.URL.Hostname(), state.PeerCertificates) }
	dial := func(ctx context.Context, kind, address string) (net.Conn, error) {
		return sockets.Default.Dial(ctx, netip.Addr{}, kind, address)
	}
	transport := &http.Transport{DialContext: dial, TLSClientConfig: secure, DisableKeepAlives: true}
	defer transport.CloseIdleConnections() // A dial or a handshake that hangs would outlive the call.
	response, err := transport.RoundTrip(request)
	if err != nil {
		return false, err
	}
	_ = response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return false, nil
	}
	return response.StatusCode == http.StatusTooManyRequests, fmt.Errorf("%s is answered with %s", request.URL, response.Status)
}

// checkChain does what any client does with a server's certificates, except that it trusts their issuer.
func checkChain(shown []*x509.Certificate) error {
	issuers := x509.NewCertPool()
	for _, cert := range shown[min(1, len(shown)-1):] {
		issuers.AddCert(cert)
	}
	_, err := shown[0].Verify(x509.VerifyOptions{Roots: issuers})
	return err
}
