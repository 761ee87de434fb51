package client

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"regioncheck/internal/base/sockets"
)

// nextAddressAfter is how long one address of a name may be silent before the next is tried beside it.
const nextAddressAfter = 100 * time.Millisecond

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
	return dialAny(ctx, inTurn(ips, t.turn.Add(1)), dial)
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

// dialAny returns the first connection that is made, or the last failure.
func dialAny(ctx context.Context, ips []netip.Addr, dial func(context.Context, netip.Addr) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, failures := make(chan net.Conn), make(chan error, len(ips))
	for begun, failed := 0, 0; ; {
		var next <-chan time.Time
		if begun < len(ips) {
			go func(ip netip.Addr) {
				conn, err := dial(ctx, ip)
				if err != nil {
					failures <- err
					return
				}
				select {
				case conns <- conn:
				case <-ctx.Done():
					_ = conn.Close() // nobody wants it any more
					failures <- ctx.Err()
				}
			}(ips[begun])
			begun, next = begun+1, time.After(nextAddressAfter)
		}
		select {
		case conn := <-conns:
			return conn, nil
		case err := <-failures:
			if failed++; failed == len(ips) {
				return nil, err
			}
		case <-next:
		}
	}
}
