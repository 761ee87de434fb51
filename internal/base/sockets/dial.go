package sockets

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// nextAddressAfter is how long one address of a name may be silent before the next is tried beside it.
const nextAddressAfter = 100 * time.Millisecond

// dialTCP connects to a host at the latest addresses that names has for it, whatever its name servers say now.
func dialTCP(ctx context.Context, dialer *net.Dialer, names *NameCache, address string) (net.Conn, error) {
	host, port, isName := splitName(address)
	if !isName {
		return dialer.DialContext(ctx, "tcp", address)
	}
	ips, err := names.LookUp(ctx, host)
	if len(ips) == 0 {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return DialAny(ctx, ips, func(ctx context.Context, ip netip.Addr) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip.Unmap().String(), port))
	})
}

// splitName reports whether an address has a host that must be looked up.
func splitName(address string) (host, port string, isName bool) {
	host, port, err := net.SplitHostPort(address)
	_, notAnIP := netip.ParseAddr(host)
	return host, port, err == nil && notAnIP != nil && host != ""
}

// DialAny returns the first connection that is made, or else the failure at the first address.
func DialAny(ctx context.Context, ips []netip.Addr, dial func(context.Context, netip.Addr) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, failures := make(chan net.Conn), make(chan struct{}, len(ips))
	errs := make([]error, len(ips))
	for begun, failed := 0, 0; ; {
		var next <-chan time.Time
		if begun < len(ips) {
			go func(i int) {
				conn, err := dial(ctx, ips[i])
				if err != nil {
					errs[i] = err
					failures <- struct{}{}
					return
				}
				select {
				case conns <- conn:
				case <-ctx.Done():
					_ = conn.Close() // nobody wants it any more
					errs[i] = ctx.Err()
					failures <- struct{}{}
				}
			}(begun)
			begun, next = begun+1, time.After(nextAddressAfter)
		}
		select {
		case conn := <-conns:
			return conn, nil
		case <-failures:
			if failed++; failed == len(ips) {
				return nil, errs[0]
			}
		case <-next:
		}
	}
}
