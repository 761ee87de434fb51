package browser

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"net/netip"

	"github.com/quic-go/quic-go"

	"regioncheck/api"
	"regioncheck/lab/link"
)

// pins has the hash of each verifier's certificate. In service a heartbeat would carry it.
var pins = map[string]string{}

// offerWebTransport puts the address and the hash in the query of the WebSocket URL. The port has the same number.
func offerWebTransport(ctx context.Context, relay *link.Relay, target *api.Target, actual string) error {
	if pins[actual] == "" {
		conn, err := quic.DialAddr(ctx, actual, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h3"}}, nil)
		if err != nil {
			return err
		}
		hash := sha256.Sum256(conn.ConnectionState().TLS.PeerCertificates[0].Raw)
		pins[actual] = hex.EncodeToString(hash[:])
		_ = conn.CloseWithError(0, "")
	}
	gate, err := relay.UDP(target.ID, netip.MustParseAddrPort(actual))
	target.WebSocket += fmt.Sprintf("/?webtransport=%s&pin=%s", gate, pins[actual])
	return err
}
