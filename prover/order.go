package prover

// This file puts the routes in order. A hello that arrives spends its pass, even if no reply gets back, so a challenge
// cannot leave a route that turns out to be bad. Only the next challenge can, by what is remembered here.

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
)

// experience is what earlier challenges have shown of this machine's network.
type experience struct {
	mu sync.Mutex
	// doubted is set when a challenge gets too few measured reports. Until pings show that the usual route works, they choose.
	doubted bool
	// cutShort is set when exchanges over UDP begin but do not finish, as with some firewalls. Pings cannot show that.
	cutShort   bool
	avoidUntil time.Time
}

var network experience

func (e *experience) doubt(doubted bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.doubted = doubted
}

func (e *experience) noteCutShort() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.cutShort = true
}

// recall is for a challenge that is about to start.
func (e *experience) recall(now time.Time) (doubted, avoidUDP bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.cutShort {
		e.cutShort, e.avoidUntil = false, now.Add(avoidFor)
	}
	return e.doubted, now.Before(e.avoidUntil)
}

// order returns the routes to race, best first, and those to try only if none of these reaches a verifier soon. versions has
// the verifiers' addresses for each IP version.
func (p Prover) order(ctx context.Context, challenge *api.Challenge, signer *keySigner, versions [][]netip.AddrPort) (first, last []route) {
	var udp, webSockets []route
	for _, addrs := range versions {
		udp = append(udp, func(ctx context.Context, claim func() bool) ([][]byte, error) {
			return p.overUDP(ctx, challenge, signer, addrs, claim)
		})
	}
	if slices.ContainsFunc(challenge.Verifiers, func(t api.Target) bool { return t.WebSocket != "" }) {
		webSockets = append(webSockets, func(ctx context.Context, claim func() bool) ([][]byte, error) {
			return p.overWebSockets(ctx, challenge, challenge.Verifiers, signer, claim, true), nil
		})
	}
	usual := slices.Concat(udp, webSockets)
	if len(usual) < 2 || len(challenge.Verifiers) < api.MinVerifiers {
		return usual, nil
	}
	doubted, avoidUDP := network.recall(time.Now())
	canLeaveUDP := len(webSockets) > 0 && challenge.Data == ""
	if avoidUDP && canLeaveUDP {
		return webSockets, udp
	}
	if !doubted {
		return usual, nil
	}
	answers := p.ping(ctx, challenge, signer, versions)
	switch most := slices.Max(answers); {
	case answers[0] >= api.MinVerifiers && answers[0] == most:
		network.doubt(false)
	case most > 0:
		best := slices.Index(answers, most)
		return append([]route{udp[best]}, webSockets...), slices.Delete(udp, best, best+1)
	case canLeaveUDP:
		return webSockets, udp
	}
	return usual, nil
}

// ping counts the verifiers that reply on each IP version. A hello with no key is refused, which spends nothing.
func (p Prover) ping(ctx context.Context, challenge *api.Challenge, signer *keySigner, versions [][]netip.AddrPort) []int {
	patience := patienceFor(challenge.Verifiers)
	ctx, cancel := context.WithTimeout(ctx, pingWait+patience)
	defer cancel()
	answers := make([]int, len(versions))
	parallel.AtMost(len(versions), versions, func(i int, addrs *[]netip.AddrPort) {
		link := &udpLink{addrs: *addrs, claim: func() bool { return true }}
		if link.open(p.SourceIP) != nil {
			return
		}
		defer link.conn.Close()
		session, _ := NewSession(challenge, signer, link.send)
		session.subject, session.troubled = sig.PublicKey{}, true // The spares are pinged too.
		_ = link.drive(ctx, session)                              // It fails when its time is up.
		for _, e := range session.exchanges {
			if e.replied {
				answers[i]++
			}
		}
		if answers[i] == len(*addrs) {
			time.AfterFunc(patience, cancel)
		}
	})
	return answers
}
