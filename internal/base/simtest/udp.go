package simtest

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"regioncheck/internal/base/sockets"
)

// receiveBuffer is how many datagrams a port holds.
const receiveBuffer = 4096

// A port is a UDP socket. If it has a remote address, it hears no other. A datagram to a closed port is only lost.
type port struct {
	network       *Network
	local, remote netip.AddrPort

	changed  *sync.Cond
	arrived  []datagram
	deadline time.Time // of reads
	closed   bool
}

type datagram struct {
	from netip.AddrPort
	data []byte
}

// ListenUDP opens an address. Port 0 stands for any free one.
func (n *Network) ListenUDP(at netip.AddrPort) (sockets.UDP, error) {
	return n.open(at, netip.AddrPort{})
}

// DialUDP opens a socket that talks to one address.
func (n *Network) DialUDP(from netip.Addr, to netip.AddrPort) (net.Conn, error) {
	return n.open(netip.AddrPortFrom(from, 0), to)
}

func (n *Network) open(local, remote netip.AddrPort) (*port, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	local = n.bind(local)
	if n.ports[local] != nil {
		return nil, &net.OpError{Op: "listen", Net: "udp", Err: syscall.EADDRINUSE}
	}
	n.ports[local] = &port{network: n, local: local, remote: remote, changed: sync.NewCond(&n.mu)}
	return n.ports[local], nil
}

func (p *port) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	n, way := p.network, route{p.local.Addr(), to.Addr()}
	n.mu.Lock()
	defer n.mu.Unlock()
	if p.closed {
		return 0, net.ErrClosed
	}
	if n.overflow(way) == 0 && !n.loses(way) && !n.link(way).NoUDP {
		sent := datagram{p.local, bytes.Clone(b)}
		time.AfterFunc(time.Until(n.carry(way, len(b))), func() { n.deliver(sent, to) })
	}
	return len(b), nil
}

func (n *Network) deliver(d datagram, to netip.AddrPort) {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.ports[to]
	if p != nil && len(p.arrived) < receiveBuffer && (!p.remote.IsValid() || p.remote == d.from) {
		p.arrived = append(p.arrived, d)
		p.changed.Broadcast()
	}
}

func (p *port) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	for {
		switch {
		case p.closed:
			return 0, netip.AddrPort{}, net.ErrClosed
		case passed(p.deadline):
			return 0, netip.AddrPort{}, os.ErrDeadlineExceeded
		case len(p.arrived) == 0:
			p.network.await(p.changed, p.deadline)
		default:
			first := p.arrived[0]
			p.arrived = p.arrived[1:]
			return copy(b, first.data), first.from, nil
		}
	}
}

func (p *port) Read(b []byte) (int, error) {
	n, _, err := p.ReadFromUDPAddrPort(b)
	return n, err
}

func (p *port) Close() error {
	p.network.change(p.changed, func() {
		if !p.closed {
			delete(p.network.ports, p.local)
		}
		p.closed = true
	})
	return nil
}

func (p *port) SetReadDeadline(t time.Time) error {
	p.network.change(p.changed, func() { p.deadline = t })
	return nil
}

func (p *port) Write(b []byte) (int, error)      { return p.WriteToUDPAddrPort(b, p.remote) }
func (p *port) SetDeadline(t time.Time) error    { return p.SetReadDeadline(t) }
func (p *port) SetWriteDeadline(time.Time) error { return nil }
func (p *port) LocalAddr() net.Addr              { return net.UDPAddrFromAddrPort(p.local) }
func (p *port) RemoteAddr() net.Addr             { return net.UDPAddrFromAddrPort(p.remote) }
