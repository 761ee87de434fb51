package simtest

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"

	"regioncheck/internal/base/sleep"
)

// backlog is how many connections may wait for Accept.
const backlog = 4096

// A Network is TCP in memory. Its addresses are IP addresses with a port.
type Network struct {
	mu        sync.Mutex
	listeners map[netip.AddrPort]*listener
	lastPort  uint16
}

func newNetwork() *Network { return &Network{listeners: map[netip.AddrPort]*listener{}} }

// Listen opens an address. Port 0 stands for any free one.
func (n *Network) Listen(addr string) (net.Listener, error) {
	at, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if at.Port() == 0 {
		at = n.freePort(at.Addr())
	}
	if n.listeners[at] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: syscall.EADDRINUSE}
	}
	n.listeners[at] = &listener{network: n, addr: at, waiting: make(chan net.Conn, backlog)}
	return n.listeners[at], nil
}

// Dial connects from an address, or from 127.0.0.1 if that is not valid.
func (n *Network) Dial(ctx context.Context, from netip.Addr, addr string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	if !from.IsValid() {
		from = netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	// Were a refusal instant, a caller that tries again at once would stop time.
	if err := sleep.For(ctx, 2*delay()); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[to]
	if l == nil || len(l.waiting) == backlog {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(to), Err: syscall.ECONNREFUSED}
	}
	there, back, local := newPipe(), newPipe(), n.freePort(from)
	l.waiting <- &conn{in: there, out: back, local: to, remote: local}
	return &conn{in: back, out: there, local: local, remote: to}, nil
}

func (n *Network) freePort(ip netip.Addr) netip.AddrPort {
	const firstEphemeral = 32768
	for {
		n.lastPort = max(n.lastPort+1, firstEphemeral)
		if at := netip.AddrPortFrom(ip, n.lastPort); n.listeners[at] == nil {
			return at
		}
	}
}

type listener struct {
	network *Network
	addr    netip.AddrPort
	waiting chan net.Conn // closed with the listener
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.addr) }

func (l *listener) Accept() (net.Conn, error) {
	accepted, open := <-l.waiting
	if !open {
		return nil, net.ErrClosed
	}
	return accepted, nil
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.addr] != l {
		return net.ErrClosed
	}
	delete(l.network.listeners, l.addr)
	close(l.waiting)
	for unaccepted := range l.waiting {
		_ = unaccepted.Close() // never fails
	}
	return nil
}
