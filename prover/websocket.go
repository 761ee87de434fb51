package prover

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"regioncheck/api"
	"regioncheck/internal/base/proxy"
	"regioncheck/internal/protocol/packets"
)

// streamPatience lets TCP send a lost packet again, which takes 200 ms.
const streamPatience = 250 * time.Millisecond

// overWebSockets runs each exchange on a connection of its own. If proxied, that is by way of any proxy that the environment names.
func (p Prover) overWebSockets(ctx context.Context, challenge *api.Challenge, targets []api.Target, signer *keySigner, claim func() bool, proxied bool) [][]byte {
	reports := make([][][]byte, len(targets))
	began, met := time.Now(), new(atomic.Int32)
	turns := semaphore.NewWeighted(wholeTurn)
	forMost(ctx, targets, func(ctx context.Context, i int, target api.Target) bool {
		if target.WebSocket == "" {
			return false
		}
		transport := &http.Transport{
			DialContext: p.dial, TLSHandshakeTimeout: longestWait,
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
		weight := weightOf(signer.takes, micros(target.ExpectMicros))
		if !claim() || turns.Acquire(ctx, weight) != nil {
			return false
		}
		defer turns.Release(weight)
		alone := *challenge
		alone.Verifiers = []api.Target{target}
		session, _ := signer.session(&alone, nil, func(_ int, packet []byte) { conn.Send(packet) }) // only data can fail
		session.patience = max(patienceFor(challenge.Verifiers), streamPatience) + 2*signer.takes
		if session.allowance > 0 {
			session.allowance, session.met = max(session.allowance-time.Since(began), 1), met
		}
		_ = conn.Drive(ctx, session) // A verifier that fails gives no report.
		reports[i] = session.Reports()
		return len(reports[i]) > 0
	})
	return slices.Concat(reports...)
}

// dial is net.Dialer's, but does not wait for a lost DNS reply. Each of a name's addresses gets a head start, and the first
// to connect wins.
func (p Prover) dial(ctx context.Context, network, hostPort string) (net.Conn, error) {
	addrs, err := p.resolve(ctx, hostPort)
	if err != nil {
		return nil, err
	}
	// The other IP version comes second, as in RFC 8305.
	if other := slices.IndexFunc(addrs, func(a netip.AddrPort) bool { return a.Addr().Is4() != addrs[0].Addr().Is4() }); other > 0 {
		addrs[1], addrs[other] = addrs[other], addrs[1]
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: p.SourceIP.AsSlice()}}
	var won net.Conn
	routes := make([]route, len(addrs))
	for i, addr := range addrs {
		routes[i] = func(ctx context.Context, claim func() bool) ([][]byte, error) {
			conn, err := dialer.DialContext(ctx, network, addr.String())
			if err != nil {
				return nil, err
			} else if !claim() {
				return nil, conn.Close()
			}
			won = conn
			return nil, nil
		}
	}
	if _, reached, errs := race(ctx, routes, nil, leastHeadStart); !reached {
		return nil, cmp.Or(errs...)
	}
	return won, nil
}
