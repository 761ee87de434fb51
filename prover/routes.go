package prover

// This file tries the routes to the verifiers: UDP on either IP version, or WebSockets.

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
)

const (
	// leastHeadStart is how long a route is tried alone before the next is tried beside it, as in RFC 8305.
	leastHeadStart = 250 * time.Millisecond
	// lastResortWait is how long the others are tried before a route that is known to spend passes for nothing. They may be blocked.
	lastResortWait = 2 * time.Second
	// fillInWait is how long WebSockets get to make up for verifiers that UDP did not reach. Those may simply be down.
	fillInWait = time.Second
)

func headStartFor(challenge *api.Challenge) time.Duration {
	return max(leastHeadStart, patienceFor(challenge.Verifiers))
}

// A route runs a challenge's exchanges in one way. It calls claim at the first sign of a verifier, and gives up if that
// returns false, since a pass is good for only one address.
type route func(ctx context.Context, claim func() bool) (reports [][]byte, err error)

// race starts each route when the one before has failed or has had its head start. It returns the result of the first
// to reach a verifier, and stops the others. If none does, it returns their errors.
// The routes in last wait for lastResortWait more.
func race(ctx context.Context, first, last []route, headStart time.Duration) (reports [][]byte, reached bool, errs []error) {
	routes := slices.Concat(first, last)
	var winner atomic.Int32 // a route's number, from 1
	undecided, decide := context.WithCancel(ctx)
	defer decide()
	errs = make([]error, len(routes))
	var all sync.WaitGroup
	for i, run := range routes {
		number := int32(i + 1)
		ctx, stop := context.WithCancel(ctx)
		context.AfterFunc(undecided, func() {
			if winner.Load() != number {
				stop()
			}
		})
		all.Go(func() {
			defer stop()
			got, err := run(ctx, func() bool {
				winner.CompareAndSwap(0, number)
				decide()
				return winner.Load() == number
			})
			if errs[i] = err; winner.Load() == number {
				reports = got
			}
		})
		wait := headStart
		if i == len(first)-1 {
			wait += lastResortWait
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		case <-undecided.Done():
		}
		if undecided.Err() != nil {
			break
		}
	}
	all.Wait()
	if number := winner.Load(); number != 0 {
		return reports, true, errs[number-1 : number]
	}
	return nil, false, errs
}

// measure takes the first route that works. Silence is no error, but having no way to send anything over UDP is one,
// unless WebSockets work.
func (p Prover) measure(ctx context.Context, challenge *api.Challenge, signer *keySigner) ([][]byte, error) {
	versions, unresolved := p.resolveAll(ctx, challenge.Verifiers)
	first, last := p.order(challenge, signer, versions)
	reports, reached, errs := race(ctx, first, last, headStartFor(challenge))
	if countMeasured(reports) < api.MinVerifiers && len(challenge.Verifiers) >= api.MinVerifiers && !errors.Is(ctx.Err(), context.Canceled) {
		network.trust(noRoute)
	}
	if reached {
		return reports, errs[0]
	}
	if unresolved == nil && errors.Is(ctx.Err(), context.DeadlineExceeded) { // All were silent for as long as the caller would wait.
		return nil, nil
	}
	if slices.ContainsFunc(errs, func(err error) bool { return errors.Is(err, errSilence) }) {
		return nil, ctx.Err()
	}
	return nil, cmp.Or(ctx.Err(), unresolved, cmp.Or(errs...))
}

// fillIn makes up for a session over UDP that gave too few reports. It calls the verifiers that never replied over their
// WebSockets, by no proxy. Reports that show another address than the session's would look like a relay's, and are left out.
func (p Prover) fillIn(ctx context.Context, challenge *api.Challenge, signer *keySigner, session *Session) [][]byte {
	if session.measured >= min(api.MinVerifiers, len(session.exchanges)) || challenge.Data != "" {
		return nil
	}
	var silent []api.Target
	cutOff := 0
	for _, e := range session.exchanges {
		if !e.replied {
			silent = append(silent, *e.target)
		} else if e.answered > 0 && !e.reported {
			cutOff++
		}
	}
	if cutOff > 1 { // One may be a verifier that failed.
		network.noteCutShort()
	}
	ctx, cancel := context.WithTimeout(ctx, fillInWait+patienceFor(challenge.Verifiers))
	defer cancel()
	reports := p.overWebSockets(ctx, challenge, silent, signer, func() bool { return true }, false)
	return slices.DeleteFunc(reports, func(report []byte) bool {
		return session.measured > 0 && !slices.ContainsFunc(session.reports, func(own []byte) bool { return seenIn(own) == seenIn(report) })
	})
}

// seenIn returns the prover's address as a report has it.
func seenIn(report []byte) netip.Addr {
	parsed, _ := wire.ParseReport(report) // A session keeps only those that parse.
	return parsed.Addr
}

// countMeasured leaves out void reports, such as those of exchanges that another route began.
func countMeasured(reports [][]byte) (n int) {
	for _, report := range reports {
		if parsed, _ := wire.ParseReport(report); parsed.Status.Timed() {
			n++
		}
	}
	return n
}
