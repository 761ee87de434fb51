package client

import (
	"context"
	"net"
	"net/netip"
	"slices"

	"regioncheck/internal/base/sockets"
)

// dialName connects to whichever address of a name answers first. Each dial begins one address further on, so that
// connections are spread over them.
func (t *transport) dialName(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	dial := func(ctx context.Context, ip netip.Addr) (net.Conn, error) {
		return sockets.Default.Dial(ctx, netip.Addr{}, network, net.JoinHostPort(ip.Unmap().String(), port))
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return dial(ctx, ip)
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	return sockets.DialAny(ctx, inTurn(ips, t.turn.Add(1)), dial)
}

// inTurn puts first the addresses of the IP version that the resolver prefers, rotated by so many places.
func inTurn(ips []netip.Addr, turn uint32) []netip.Addr {
	var preferred, others []netip.Addr
	for _, ip := range ips {
		if ip.Unmap().Is4() == ips[0].Unmap().Is4() {
			preferred = append(preferred, ip)
		} else {
			others = append(others, ip)
		}
	}
	slices.SortFunc(preferred, netip.Addr.Compare)
	first := turn % uint32(len(preferred))
	return slices.Concat(preferred[first:], preferred[:first], others)
}
