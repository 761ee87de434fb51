package prover

// This file puts the routes in order. A hello that arrives spends its pass, even if no reply gets back, so a challenge
// cannot leave a route that turns out to be bad. So pings, which spend nothing, try a route that is not known to work.

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/pki/sig"
)

const (
	// pingWait is how long the verifiers get to answer pings, beyond what their distance needs.
	pingWait = time.Second
	// avoidFor is how long UDP is avoided after it has cut exchanges short, from the next challenge on.
	avoidFor = time.Minute
	// proxyAfter is how long a prover that keeps its address goes without UDP before it uses a proxy. By then the service has
	// recorded the loss, if it is its own.
	proxyAfter = 12 * time.Second
)

// experience is what earlier challenges have shown of this machine's network.
type experience struct {
	mu sync.Mutex
	// trusted is the route that pings showed to be the best, until a challenge gets too few measured reports.
	trusted udpRoute
	// cutShort is set when exchanges over UDP begin but do not finish, as with some firewalls. Pings cannot show that.
	cutShort   bool
	avoidUntil time.Time
	// hadUDP says that UDP has served a challenge. firstTry is when the first challenge after the last such began.
	hadUDP   bool
	firstTry time.Time
}

var network experience

// A udpRoute names an IP version in a way that holds for other challenges too.
type udpRoute int

const (
	noRoute    udpRoute = iota
	usualRoute          // whichever comes first
	overIPv4
	overIPv6
)

// routeOf names one of the versions that resolveAll returns.
func routeOf(versions [][]netip.AddrPort, i int) udpRoute {
	switch {
	case i == 0:
		return usualRoute
	case slices.ContainsFunc(versions[i], func(addr netip.AddrPort) bool { return addr.Addr().Is6() }):
		return overIPv6
	}
	return overIPv4
}

func (e *experience) trust(trusted udpRoute) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.trusted = trusted
}

func (e *experience) noteCutShort() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.cutShort = true
}

func (e *experience) noteUDP() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.hadUDP = true
	e.firstTry = time.Time{}
}

// expectsUDP is for a challenge that is about to start. It reports whether UDP has worked, and has not been failing for long.
func (e *experience) expectsUDP(now time.Time) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.firstTry.IsZero() {
		e.firstTry = now
	}
	return e.hadUDP && now.Sub(e.firstTry) < proxyAfter
}

// recall is for a challenge that is about to start.
func (e *experience) recall(now time.Time) (trusted udpRoute, avoidUDP bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.cutShort {
		e.cutShort, e.avoidUntil = false, now.Add(avoidFor)
	}
	return e.trusted, now.Before(e.avoidUntil)
}

// order returns the routes to race, best first, and those to try only if none of these reaches a verifier soon. versions has
// the verifiers' addresses for each IP version.
func (p Prover) order(challenge *api.Challenge, signer *keySigner, versions [][]netip.AddrPort) (first, last []route) {
	var udp, webSockets []route
	for _, addrs := range versions {
		udp = append(udp, func(ctx context.Context, claim func() bool) ([][]byte, error) {
			reports, err := p.overUDP(ctx, challenge, signer, addrs, claim)
			if p.KeepAddress && countMeasured(reports) >= api.MinVerifiers {
				network.noteUDP()
			}
			return reports, err
		})
	}
	// WebSockets time only the key, so they would spend the passes of a proof of data and show that it lacks its data.
	if challenge.Data == "" && slices.ContainsFunc(challenge.Verifiers, func(t api.Target) bool { return t.WebSocket != "" }) {
		byProxy := !p.KeepAddress || !network.expectsUDP(time.Now())
		webSockets = append(webSockets, func(ctx context.Context, claim func() bool) ([][]byte, error) {
			return p.overWebSockets(ctx, challenge, challenge.Verifiers, signer, claim, byProxy), nil
		})
	}
	usual := slices.Concat(udp, webSockets)
	if len(usual) < 2 || len(challenge.Verifiers) < api.MinVerifiers {
		return usual, nil
	}
	trusted, avoidUDP := network.recall(time.Now())
	canLeaveUDP := len(webSockets) > 0
	if avoidUDP && canLeaveUDP {
		return webSockets, udp
	}
	if len(udp) == 2 && trusted == routeOf(versions, 1) && countResolved(versions[1]) >= api.MinVerifiers {
		usual[0], usual[1] = usual[1], usual[0]
		return usual, nil
	}
	if trusted == usualRoute || len(udp) == 0 || len(udp) == 1 && !canLeaveUDP {
		return usual, nil
	}
	pinged := func(ctx context.Context, claim func() bool) ([][]byte, error) {
		answers := p.ping(ctx, challenge, signer, versions, claim)
		best := slices.Index(answers, slices.Max(answers))
		if answers[best] == 0 || !claim() {
			return nil, nil
		}
		if len(udp) == 1 || answers[best] >= api.MinVerifiers {
			network.trust(routeOf(versions, best))
		}
		return udp[best](ctx, claim)
	}
	if canLeaveUDP {
		return append([]route{pinged}, webSockets...), udp
	}
	return []route{pinged}, usual
}

// ping counts the verifiers that reply on each IP version, for as long as that can change the choice between them. A hello with
// no key is refused, which spends nothing. It calls claim as a route does.
func (p Prover) ping(ctx context.Context, challenge *api.Challenge, signer *keySigner, versions [][]netip.AddrPort, claim func() bool) []int {
	ctx, cancel := context.WithTimeout(ctx, pingWait+patienceFor(challenge.Verifiers))
	defer cancel()
	heard := func() bool {
		if len(versions) == 1 {
			cancel()
		} else {
			time.AfterFunc(headStartFor(challenge), cancel)
		}
		return claim()
	}
	answers := make([]int, len(versions))
	parallel.AtMost(len(versions), versions, func(i int, addrs *[]netip.AddrPort) {
		link := &udpLink{addrs: *addrs, claim: heard}
		if link.open(p.SourceIP) != nil {
			return
		}
		defer link.conn.Close()
		session, _ := NewSession(challenge, signer, link.send)
		session.subject, session.spares = sig.PublicKey{}, sparesNeeded // The spares are pinged too.
		_ = link.drive(ctx, session)                                    // It fails when its time is up.
		for _, e := range session.exchanges {
			if e.replied {
				answers[i]++
			}
		}
		if i == 0 && answers[i] == len(*addrs) {
			cancel()
		}
	})
	return answers
}
