package reach

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"time"
	"unicode"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/packets"
	"regioncheck/internal/protocol/wire"
	"regioncheck/prover"
)

// expectedTrip paces an exchange's repeats.
const expectedTrip = 100 * time.Millisecond

// lookupLife bounds how long a change of a name's records goes unnoticed, while its old addresses work.
const lookupLife = 30 * time.Second

// lookupSuffix ends the name of the route that stands for looking up a transport's host.
const lookupSuffix = "/dns"

func isLookup(route string) bool { return strings.HasSuffix(route, lookupSuffix) }

// A subject is a verifier to test.
type subject struct {
	name  string
	entry *catalog.Verifier
	pass  func(id wire.ChallengeID, key sig.PublicKey, priority bool, needed, life time.Duration) []byte
	// passed has the outcomes of its last test, unless there is reason to distrust them.
	passed []outcome
	// lookups has them whatever the doubts, which a busy verifier always meets.
	lookups []outcome
	// unused is the roster's Unused, outside a sweep.
	unused bool
}

// A tester is the prover that a coordinator plays.
type tester struct {
	key         *sig.Signer
	source      netip.Addr
	authorities func() []*x509.Certificate
	lookUp      func(ctx context.Context, host string) ([]netip.Addr, error)
}

// tryAll tries each transport that the subject lists, at once.
func (t *tester) tryAll(ctx context.Context, s subject) []outcome {
	outcomes := make([][]outcome, len(transports))
	parallel.AtMost(len(transports), transports, func(i int, by *transport) {
		if listed := by.listed(s.entry); listed != "" {
			outcomes[i] = t.tryTransport(ctx, s, by, listed)
		}
	})
	return slices.Concat(outcomes...)
}

// tryTransport tries the first address of each IP version, as provers do.
func (t *tester) tryTransport(ctx context.Context, s subject, by *transport, listed string) []outcome {
	host, port := hostAndPort(listed)
	var lookup []outcome
	ip, err := netip.ParseAddr(host)
	ips := []netip.Addr{ip}
	if err != nil {
		lookup = []outcome{t.resolve(ctx, s, by.name+lookupSuffix, host)}
		ips = lookup[0].found
	}
	var ends []*endpoint
	for _, ip := range ips {
		if ip = ip.Unmap(); !slices.ContainsFunc(ends, func(e *endpoint) bool { return e.addr.Addr().Is4() == ip.Is4() }) {
			ends = append(ends, &endpoint{listed: listed, addr: netip.AddrPortFrom(ip, port), authorities: t.authorities})
		}
	}
	slices.SortFunc(ends, func(a, b *endpoint) int { return a.addr.Compare(b.addr) })
	outcomes := make([]outcome, len(ends))
	parallel.AtMost(len(ends), ends, func(i int, end **endpoint) { outcomes[i] = t.try(ctx, s, by, *end) })
	return append(lookup, outcomes...)
}

// resolve looks a host up, unless the subject has just passed a test at the addresses that were found for it.
func (t *tester) resolve(ctx context.Context, s subject, route, host string) outcome {
	o := outcome{RouteProblem: api.RouteProblem{Route: route}, listed: host}
	if i := slices.IndexFunc(s.lookups, func(earlier outcome) bool { return o.restsOn(earlier, false) }); i >= 0 {
		return s.lookups[i]
	}
	found, err := t.lookUp(ctx, host)
	failure, _ := errors.AsType[*net.DNSError](err)
	switch {
	case err == nil:
		o.found, o.holdsUntil = found, time.Now().Add(lookupLife/2+mathrand.N(lookupLife/2))
	case errors.Is(err, sockets.ErrStillLooking), len(found) > 0 && (failure == nil || !failure.IsNotFound):
		// Provers have other name servers, so the failure of this coordinator's says nothing against the verifier.
		o.found, o.Cause, o.Detail = found, api.RouteUntested, fmt.Sprintf("this coordinator cannot look its name up: %v", err)
	default:
		o.Cause, o.Detail = api.RouteNoAddress, err.Error()
	}
	return o
}

func (t *tester) try(ctx context.Context, s subject, by *transport, end *endpoint) outcome {
	o := outcome{listed: end.listed, to: end.addr}
	if o.Route = ipv6.route(by); end.addr.Addr().Is4() {
		o.Route = ipv4.route(by)
	}
	var err error
	if i := slices.IndexFunc(s.passed, func(earlier outcome) bool { return o.restsOn(earlier, s.unused) }); i >= 0 {
		if end.from = s.passed[i].sent; by.ping(ctx, end) == nil {
			return s.passed[i]
		}
		o.Cause, o.Detail = api.RouteNoReply, fmt.Sprintf("at %s: no answer to a ping", end.addr)
		return o
	}
	if o.sent, err = t.sourceFor(end.addr); err != nil {
		o.Cause, o.Detail = api.RouteUntested, fmt.Sprintf("this coordinator cannot send to %s: %v", end.addr, plainest(err))
		return o
	}
	end.from = o.sent
	if o.seen, err = t.exchange(ctx, s, by, end); err != nil {
		o.Cause, o.Detail = causeOf(err), strings.Map(printable, fmt.Sprintf("at %s: %.200v", end.addr, plainest(err)))
	} else if o.seen.IsValid() {
		o.holdsUntil = time.Now().Add(exchangeEvery/2 + mathrand.N(exchangeEvery/2))
		if expires := end.expires.Load(); expires != nil && expires.Before(o.holdsUntil) {
			o.holdsUntil = *expires
		}
	}
	return o
}

// restsOn reports whether an earlier exchange still speaks for this route, if it answers a ping.
func (o outcome) restsOn(earlier outcome, unused bool) bool {
	if unused {
		earlier.holdsUntil = earlier.holdsUntil.Add((unusedFactor - 1) * exchangeEvery)
	}
	return earlier.Route == o.Route && earlier.listed == o.listed && earlier.to == o.to && time.Now().Before(earlier.holdsUntil)
}

// sourceFor asks the system which local address reaches another. It sends nothing.
func (t *tester) sourceFor(to netip.AddrPort) (netip.Addr, error) {
	var from netip.Addr
	if t.source.Is4() == to.Addr().Is4() {
		from = t.source
	}
	conn, err := sockets.Default.DialUDP(from, to)
	if err != nil {
		return netip.Addr{}, err
	}
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), conn.Close()
}

// exchange returns the address that the verifier saw, or none if it was too busy: that is admission's business.
func (t *tester) exchange(ctx context.Context, s subject, by *transport, end *endpoint) (seen netip.Addr, err error) {
	conn, err := by.dial(ctx, end)
	if err != nil {
		return seen, err
	}
	defer conn.Close()
	var id wire.ChallengeID
	_, _ = rand.Read(id[:]) // never fails
	session, err := prover.NewSession(&api.Challenge{
		ID: id.String(), SubjectKey: t.key.Public().String(),
		Verifiers: []api.Target{{
			ID: s.name, Pass: s.pass(id, t.key.Public(), true, 0, 2*testTimeout),
			ExpectMicros: expectedTrip.Microseconds(), BoundMicros: testTimeout.Microseconds(),
		}},
	}, t.key, func(_ int, packet []byte) { conn.Send(packet) })
	if err != nil {
		return seen, err
	}
	receive := conn.Receive
	conn.Receive = func() ([]byte, error) {
		packet, err := receive()
		if p, _ := wire.ParsePacket(packet); p.Refusal == wire.BadPass {
			return nil, packets.ErrWrongService
		}
		return packet, err
	}
	if err := conn.Drive(ctx, session); err != nil || len(session.Reports()) == 0 {
		return seen, err
	}
	report, err := wire.ParseReport(session.Reports()[0])
	return report.Addr, err
}

func causeOf(err error) api.RouteCause {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case untrusted:
		return api.RouteCertificate
	case errors.Is(err, packets.ErrWrongService):
		return api.RouteWrongService
	}
	return api.RouteNoReply
}

// printable keeps a stranger's text, such as the names in a certificate, from steering a terminal.
func printable(r rune) rune {
	if !unicode.IsPrint(r) {
		return unicode.ReplacementChar
	}
	return r
}

// plainest drops the layers that libraries wrap around a cause.
func plainest(err error) error {
	if untrusted, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return untrusted.Err
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("no report within %v", testTimeout)
	}
	return err
}
