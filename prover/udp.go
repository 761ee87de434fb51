package prover

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/protocol/wire"
)

// lookupTimeout is how long a verifier's host name has to resolve.
const lookupTimeout = 2 * time.Second

// udpLink is one socket bound to one address, since every verifier must see
// the same one. A socket for each could leave by different routes, or be given
// different addresses by a NAT.
type udpLink struct {
	conn  *net.UDPConn
	addrs []netip.AddrPort // of each verifier; zero if its name did not resolve
}

func openLink(ctx context.Context, source netip.Addr, targets []api.Target) (*udpLink, error) {
	addrs, err := resolveAll(ctx, targets)
	if err != nil {
		return nil, err
	}
	link := &udpLink{addrs: addrs}
	if !source.IsValid() {
		if source, err = chooseSource(slices.DeleteFunc(slices.Clone(addrs), unresolved)); err != nil {
			return nil, err
		}
	}
	if link.conn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0))); err != nil {
		return nil, fmt.Errorf("open a socket to the verifiers: %w", err)
	}
	return link, nil
}

// resolveAll returns each verifier's address. Names are looked up before any hello, so that takes
// no part in a round trip. It fails only if no verifier is left.
func resolveAll(ctx context.Context, targets []api.Target) ([]netip.AddrPort, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addrs, failures := make([]netip.AddrPort, len(targets)), make([]error, len(targets))
	parallel.AtMost(len(targets), targets, func(i int, target *api.Target) { addrs[i], failures[i] = resolve(ctx, target.UDP) })
	if !slices.Contains(failures, nil) {
		return nil, fmt.Errorf("the address of verifier %q: %w", targets[0].ID, failures[0])
	}
	return addrs, nil
}

// resolve reads HOST:PORT. Of a name's addresses it prefers IPv4, so that verifiers share one version.
func resolve(ctx context.Context, hostPort string) (none netip.AddrPort, err error) {
	if addr, err := netip.ParseAddrPort(hostPort); err == nil {
		return unmap(addr), nil
	}
	host, service, err := net.SplitHostPort(hostPort)
	if err != nil {
		return none, err
	}
	port, err := strconv.ParseUint(service, 10, 16)
	if err != nil {
		return none, err
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return none, err
	}
	first4 := slices.IndexFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().Is4() })
	return netip.AddrPortFrom(ips[max(first4, 0)].Unmap(), uint16(port)), nil
}

func unresolved(addr netip.AddrPort) bool { return !addr.IsValid() }

// chooseSource asks the system which local address reaches the verifiers,
// preferring the IP version that most of them have. It sends nothing.
func chooseSource(addrs []netip.AddrPort) (netip.Addr, error) {
	v4 := 0
	for _, addr := range addrs {
		if addr.Addr().Is4() {
			v4++
		}
	}
	mostly4 := 2*v4 >= len(addrs)
	var failure error
	for _, want4 := range []bool{mostly4, !mostly4} {
		for _, addr := range addrs {
			if addr.Addr().Is4() != want4 {
				continue
			}
			conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr))
			if err != nil {
				failure = err
				continue
			}
			local, _ := conn.LocalAddr().(*net.UDPAddr)
			conn.Close()
			return local.AddrPort().Addr().Unmap(), nil
		}
	}
	return netip.Addr{}, fmt.Errorf("no route to any verifier: %w", failure)
}

func unmap(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}

// send treats a failure as a lost packet, which the session deals with.
func (l *udpLink) send(verifier int, packet []byte) {
	_, _ = l.conn.WriteToUDPAddrPort(packet, l.addrs[verifier])
}

// drive runs the session to its end, or until the socket is closed.
func (l *udpLink) drive(session *Session) error {
	local, _ := l.conn.LocalAddr().(*net.UDPAddr)
	for i, addr := range l.addrs {
		if unresolved(addr) || addr.Addr().Is4() != (local.IP.To4() != nil) {
			session.Leave(i)
		}
	}
	start := time.Now()
	buffer := make([]byte, wire.MaxPacket+1)
	for session.Tick(0); !session.Done(); {
		// A read that is already past its deadline fails even with packets
		// waiting. After a pause of our own, those must come before any Tick.
		const shortestRead = 500 * time.Microsecond
		deadline := max(session.Deadline(), time.Since(start)+shortestRead)
		if err := l.conn.SetReadDeadline(start.Add(deadline)); err != nil {
			return err
		}
		n, from, err := l.conn.ReadFromUDPAddrPort(buffer)
		switch {
		case err == nil:
			for i, addr := range l.addrs {
				if addr == unmap(from) {
					session.Receive(time.Since(start), i, buffer[:n])
				}
			}
		case errors.Is(err, os.ErrDeadlineExceeded):
			session.Tick(time.Since(start))
		case errors.Is(err, net.ErrClosed):
			return err
		}
		// Any other error is about one packet: Windows reports an oversized one so.
	}
	return nil
}
