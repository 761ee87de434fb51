package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/netip"

	"regioncheck/internal/base/sockets"
)

// probe makes an agent's first call to this coordinator, on a new connection to its public listener.
func (n *node) probe(ctx context.Context) error {
	secure := &tls.Config{InsecureSkipVerify: true} //nolint:gosec // It calls itself, sends nothing secret, and does not know its public names.
	if n.TLSCert != "" {
		secure.VerifyConnection = func(state tls.ConnectionState) error { return checkChain(state.PeerCertificates) }
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+n.Listen+"/v1/agent/time", nil)
	if err != nil {
		return err
	}
	dial := func(ctx context.Context, kind, address string) (net.Conn, error) {
		return sockets.Default.Dial(ctx, netip.Addr{}, kind, address)
	}
	response, err := (&http.Transport{DialContext: dial, TLSClientConfig: secure, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s is answered with %s", request.URL, response.Status)
	}
	_ = response.Body.Close()
	return err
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
