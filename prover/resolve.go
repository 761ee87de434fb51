package prover

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"regioncheck/api"
)

// resolutionDelay is how long one IP version's addresses wait for the other's, as in RFC 8305.
const resolutionDelay = 50 * time.Millisecond

// resolveAll returns the verifiers' addresses for each IP version that any has. The version that reaches more of them
// comes first, or else the one that the system prefers. Names are looked up before any hello, so that takes no part in
// a round trip. It fails only if no verifier is left.
func (p Prover) resolveAll(ctx context.Context, targets []api.Target) ([][]netip.AddrPort, error) {
	found, failures := make([][]netip.AddrPort, len(targets)), make([]error, len(targets))
	forMost(ctx, targets, func(ctx context.Context, i int, target api.Target) bool {
		found[i], failures[i] = p.resolve(ctx, target.UDP)
		return failures[i] == nil
	})
	resolved := slices.Index(failures, nil)
	if resolved < 0 {
		return nil, fmt.Errorf("the address of verifier %q: %w", targets[0].ID, failures[0])
	}
	p.addNAT64(ctx, found)
	preferred, other := make([]netip.AddrPort, len(targets)), make([]netip.AddrPort, len(targets))
	for i, addrs := range found {
		for _, addr := range slices.Backward(addrs) {
			if addr.Addr().Is4() == found[resolved][0].Addr().Is4() {
				preferred[i] = addr
			} else {
				other[i] = addr
			}
		}
	}
	versions := [][]netip.AddrPort{preferred, other}
	slices.SortStableFunc(versions, func(a, b []netip.AddrPort) int { return countResolved(b) - countResolved(a) })
	return slices.DeleteFunc(versions, func(addrs []netip.AddrPort) bool { return countResolved(addrs) == 0 }), nil
}

// resolve reads HOST:PORT, and returns its addresses in the system's order of preference (RFC 6724).
func (p Prover) resolve(ctx context.Context, hostPort string) (addrs []netip.AddrPort, err error) {
	host, service, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(service, 10, 16)
	if err != nil {
		return nil, err
	}
	ips, err := p.lookUp(ctx, host, uint16(port))
	for _, ip := range ips {
		addrs = append(addrs, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	return addrs, err
}

// lookUp asks for both IP versions together, since only then does the system order them. That waits for both replies, and
// some routers drop one. So if it is slow, each version is also asked for alone, and one that has a route will do.
func (p Prover) lookUp(ctx context.Context, host string, port uint16) ([]netip.Addr, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	alone := make(chan []netip.Addr, 2)
	for _, version := range []string{"ip4", "ip6"} {
		defer time.AfterFunc(resolutionDelay, func() {
			ips, _ := p.Resolver.LookupNetIP(ctx, version, host)
			if slices.ContainsFunc(ips, func(ip netip.Addr) bool {
				_, err := sourceFor(p.SourceIP, netip.AddrPortFrom(ip.Unmap(), port))
				return err == nil
			}) {
				alone <- ips
				time.AfterFunc(resolutionDelay, cancel)
			}
		}).Stop()
	}
	ips, err := p.Resolver.LookupNetIP(ctx, "ip", host)
	for err != nil && len(alone) > 0 {
		ips = append(ips, <-alone...)
	}
	if len(ips) == 0 {
		return nil, err
	}
	return ips, nil
}

func unresolved(addr netip.AddrPort) bool { return !addr.IsValid() }

func countResolved(addrs []netip.AddrPort) int {
	return len(slices.DeleteFunc(slices.Clone(addrs), unresolved))
}
