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
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
)

// A core that has slept answers late, and that counts as distance. So the prover waits for a packet without sleeping for
// up to longestSpin, during the spinningTime in which near verifiers finish, or during all of a proof of data.
const longestSpin, spinningTime = 5 * time.Millisecond, 30 * time.Millisecond

// spinning keeps a program that makes many checks at once from giving a core to each.
var spinning sync.Mutex

// udpLink is one socket bound to one address, since every verifier must see
// the same one. A socket for each could leave by different routes, or be given
// different addresses by a NAT.
type udpLink struct {
	conn  *net.UDPConn
	addrs []netip.AddrPort // of each verifier; zero if it has none of the socket's IP version
	claim func() bool      // as a route's
	heard bool             // some verifier has replied
}

// errSilence means that packets were sent, and no verifier replied.
var errSilence = errors.New("no verifier replied")

// overUDP is the route to those addresses, which are all of one IP version.
func (p Prover) overUDP(ctx context.Context, challenge *api.Challenge, signer *keySigner, addrs []netip.AddrPort, claim func() bool) ([][]byte, error) {
	link := &udpLink{addrs: addrs, claim: claim}
	if err := link.open(p.SourceIP); err != nil {
		return nil, err
	}
	defer link.conn.Close()
	session, done, err := signer.session(challenge, p.Data, link.send)
	if err != nil {
		claim() // No other route can do better.
		return nil, err
	}
	defer done()
	defer context.AfterFunc(ctx, func() { link.conn.Close() })()
	if err := link.drive(session); err != nil {
		return nil, err
	} else if !link.heard {
		return nil, errSilence
	}
	p.SourceIP = unmap(link.conn.LocalAddr().(*net.UDPAddr).AddrPort()).Addr()
	return append(session.Reports(), p.fillIn(ctx, challenge, signer, session)...), nil
}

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
	count := func(addrs []netip.AddrPort) int { return len(slices.DeleteFunc(slices.Clone(addrs), unresolved)) }
	versions := [][]netip.AddrPort{preferred, other}
	slices.SortStableFunc(versions, func(a, b []netip.AddrPort) int { return count(b) - count(a) })
	return slices.DeleteFunc(versions, func(addrs []netip.AddrPort) bool { return count(addrs) == 0 }), nil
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
	ips, err := p.Resolver.LookupNetIP(ctx, "ip", host)
	for _, ip := range ips {
		addrs = append(addrs, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	return addrs, err
}

func unresolved(addr netip.AddrPort) bool { return !addr.IsValid() }

// open binds the socket to source, or else to the address from which the system would reach the verifiers.
func (l *udpLink) open(source netip.Addr) (err error) {
	for _, addr := range slices.DeleteFunc(slices.Clone(l.addrs), unresolved) {
		var route *net.UDPConn // It sends nothing.
		if route, err = net.DialUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0)), net.UDPAddrFromAddrPort(addr)); err != nil {
			continue
		}
		local := *route.LocalAddr().(*net.UDPAddr)
		route.Close()
		local.Port = 0
		if l.conn, err = net.ListenUDP("udp", &local); err != nil {
			return fmt.Errorf("open a socket to the verifiers: %w", err)
		}
		return nil
	}
	return fmt.Errorf("no route to any verifier: %w", err)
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
	for i, addr := range l.addrs {
		if unresolved(addr) {
			session.Leave(i)
		}
	}
	start := time.Now()
	buffer := make([]byte, wire.MaxPacket+1)
	for session.Tick(0); !session.Done(); {
		// A read that is already past its deadline fails even with packets
		// waiting. After a pause of our own, those must come before any Tick.
		const shortestRead = 500 * time.Microsecond
		if (session.data != nil || time.Since(start) < spinningTime) && spinning.TryLock() {
			spin(l.conn, min(longestSpin, session.Deadline()-time.Since(start)))
			spinning.Unlock()
		}
		deadline := max(session.Deadline(), time.Since(start)+shortestRead)
		if err := l.conn.SetReadDeadline(start.Add(deadline)); err != nil {
			return err
		}
		n, from, err := l.conn.ReadFromUDPAddrPort(buffer)
		switch {
		case err == nil:
			for i, addr := range l.addrs {
				if addr == unmap(from) {
					if l.heard = l.heard || l.claim(); !l.heard {
						return nil
					}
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
