package simtest

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"regioncheck/internal/base/sleep"
)

// backlog is how many connections may wait for Accept.
const backlog = 4096

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// A Network is a sockets.Network in memory. Its addresses are IP addresses with a port: it has no names, and no socket
// listens on every address. One mutex guards it and all its sockets, and is never held during a wait.
type Network struct {
	mu        sync.Mutex
	listeners map[netip.AddrPort]*listener
	ports     map[netip.AddrPort]*port // of UDP
	lastPort  uint16

	links     func(from, to netip.Addr) Link
	busyUntil map[route]time.Time
	random    *rand.Rand
}

func newNetwork() *Network {
	n := &Network{listeners: map[netip.AddrPort]*listener{}, ports: map[netip.AddrPort]*port{}, busyUntil: map[route]time.Time{}}
	n.Seed(rand.Uint64())
	return n
}

// Listen opens an address. Port 0 stands for any free one, and a Unix socket becomes a port of 127.0.0.1.
func (n *Network) Listen(_ context.Context, kind, address string) (net.Listener, error) {
	if kind == "unix" {
		address = "127.0.0.1:0"
	}
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	at = n.bind(at)
	if n.listeners[at] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: syscall.EADDRINUSE}
	}
	n.listeners[at] = &listener{network: n, addr: at, waiting: make(chan net.Conn, backlog)}
	return n.listeners[at], nil
}

// Dial takes a round trip, and tries each second while its packets are lost.
func (n *Network) Dial(ctx context.Context, from netip.Addr, _, address string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	local := n.bind(netip.AddrPortFrom(from, 0))
	there, back := route{local.Addr(), to.Addr()}, route{to.Addr(), local.Addr()}
	for answered := false; !answered; {
		wait := time.Second
		answered = !n.loses(there) && !n.loses(back)
		if answered {
			wait = time.Until(n.carry(there, 0)) + time.Until(n.carry(back, 0))
		}
		n.mu.Unlock()
		err = sleep.For(ctx, wait)
		n.mu.Lock()
		if err != nil {
			return nil, err
		}
	}
	l := n.listeners[to]
	if l == nil || len(l.waiting) == backlog {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(to), Err: syscall.ECONNREFUSED}
	}
	near, far := n.connect(local, to)
	l.waiting <- far
	return near, nil
}

// Pipe returns the ends of a connection within 127.0.0.1.
func (n *Network) Pipe() (io.ReadCloser, io.WriteCloser, error) {
	reader, writer := n.connect(netip.AddrPortFrom(localhost, 0), netip.AddrPortFrom(localhost, 0))
	return reader, writer, nil
}

// bind fills in what an address leaves open. It needs mu.
func (n *Network) bind(asked netip.AddrPort) netip.AddrPort {
	const firstEphemeral = 32768
	ip := asked.Addr()
	if !ip.IsValid() {
		ip = localhost
	}
	if asked.Port() != 0 {
		return netip.AddrPortFrom(ip, asked.Port())
	}
	for {
		n.lastPort = max(n.lastPort+1, firstEphemeral)
		if at := netip.AddrPortFrom(ip, n.lastPort); n.listeners[at] == nil && n.ports[at] == nil {
			return at
		}
	}
}

// await lets go of mu until the condition is signalled, or until the first of the times that are not zero.
func (n *Network) await(changed *sync.Cond, times ...time.Time) {
	for _, at := range times {
		if !at.IsZero() {
			timer := time.AfterFunc(time.Until(at), func() { n.change(changed, func() {}) })
			defer timer.Stop()
		}
	}
	changed.Wait()
}

func (n *Network) change(changed *sync.Cond, f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
	changed.Broadcast()
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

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
	open := l.network.listeners[l.addr] == l
	if open {
		delete(l.network.listeners, l.addr)
	}
	l.network.mu.Unlock()
	if !open {
		return net.ErrClosed
	}
	close(l.waiting)
	for unaccepted := range l.waiting {
		_ = unaccepted.Close() // never fails
	}
	return nil
}
