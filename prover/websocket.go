package prover

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/proxy"
	"regioncheck/internal/protocol/packets"
)

// streamPatience lets TCP send a lost packet again, which takes 200 ms.
const streamPatience = 250 * time.Millisecond

// overWebSockets runs each exchange on a connection of its own. If proxied, that is by way of any proxy that the environment names.
func (p Prover) overWebSockets(ctx context.Context, challenge *api.Challenge, targets []api.Target, signer *keySigner, claim func() bool, proxied bool) [][]byte {
	reports := make([][][]byte, len(targets))
	forMost(ctx, targets, func(ctx context.Context, i int, target api.Target) bool {
		if target.WebSocket == "" {
			return false
		}
		transport := &http.Transport{
			DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: p.SourceIP.AsSlice()}}).DialContext, TLSHandshakeTimeout: longestWait,
			TLSClientConfig: &tls.Config{RootCAs: p.RootCAs, MinVersion: tls.VersionTLS12, CurvePreferences: packets.Curves},
		}
		if proxied {
			proxy.Use(transport)
		}
		conn, err := packets.DialWebSocket(ctx, target.WebSocket, transport)
		if err != nil {
			return false
		}
		defer conn.Close()
		if !claim() {
			return false
		}
		alone := *challenge
		alone.Verifiers = []api.Target{target}
		session, done, _ := signer.session(&alone, nil, func(_ int, packet []byte) { conn.Send(packet) }) // only data can fail
		defer done()
		session.patience = max(patienceFor(challenge.Verifiers), streamPatience)
		_ = conn.Drive(ctx, session) // A verifier that fails gives no report.
		reports[i] = session.Reports()
		return len(reports[i]) > 0
	})
	return slices.Concat(reports...)
}
