package prover

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/protocol/wire"
)

// A core that has slept answers late, and that counts as distance. So the prover waits for a packet without sleeping for
// up to longestSpin, during the spinningTime in which near verifiers finish, or during all of a proof of data.
const longestSpin, spinningTime = 5 * time.Millisecond, 30 * time.Millisecond

// spinning keeps a check that tries several routes from giving a core to each.
var spinning sync.Mutex

// udpLink is one socket bound to one address, since every verifier must see
// the same one. A socket for each could leave by different routes, or be given
// different addresses by a NAT.
type udpLink struct {
	conn  sockets.UDP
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
	session, err := signer.session(challenge, p.Data, link.send)
	if err != nil {
		claim() // No other route can do better.
		return nil, err
	}
	if err := link.drive(ctx, session); err != nil {
		return nil, err
	} else if !link.heard {
		return nil, errSilence
	}
	p.SourceIP = unmap(link.conn.LocalAddr().(*net.UDPAddr).AddrPort()).Addr()
	return append(session.Reports(), p.fillIn(ctx, challenge, signer, session)...), nil
}

// open binds the socket to source, or else to the address from which the system would reach the verifiers.
func (l *udpLink) open(source netip.Addr) (err error) {
	for _, addr := range slices.DeleteFunc(slices.Clone(l.addrs), unresolved) {
		var local netip.Addr
		if local, err = sourceFor(source, addr); err != nil {
			continue
		}
		if l.conn, err = sockets.Default.ListenUDP(netip.AddrPortFrom(local, 0)); err != nil {
			return fmt.Errorf("open a socket to the verifiers: %w", err)
		}
		return nil
	}
	return fmt.Errorf("no route to any verifier: %w", err)
}

// sourceFor returns the address from which a packet would leave, if there is a route from source. It sends nothing.
func sourceFor(source netip.Addr, to netip.AddrPort) (netip.Addr, error) {
	route, err := sockets.Default.DialUDP(source, to)
	if err != nil {
		return netip.Addr{}, err
	}
	defer route.Close()
	return route.LocalAddr().(*net.UDPAddr).AddrPort().Addr(), nil
}

func unmap(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}

// send treats a failure as a lost packet, which the session deals with.
func (l *udpLink) send(verifier int, packet []byte) {
	_, _ = l.conn.WriteToUDPAddrPort(packet, l.addrs[verifier])
}

// drive runs the session to its end, or until ctx ends.
func (l *udpLink) drive(ctx context.Context, session *Session) error {
	defer context.AfterFunc(ctx, func() { l.conn.Close() })()
	for i, addr := range l.addrs {
		if unresolved(addr) {
			session.Leave(i)
		}
	}
	start := time.Now()
	buffer := make([]byte, wire.MaxReply+1)
	for session.Tick(0); !session.Done(); {
		// A read that is already past its deadline fails even with packets
		// waiting. After a pause of our own, those must come before any Tick.
		const shortestRead = 500 * time.Microsecond
		if (session.data != nil || time.Since(start) < spinningTime) && checks.alone() && spinning.TryLock() {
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
