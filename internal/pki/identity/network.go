package identity

import (
	"context"
	"net"
	"net/netip"
)

// A Network carries the connections between nodes. Tests in fake time have one in memory.
type Network interface {
	Listen(addr string) (net.Listener, error)
	// Dial leaves the choice of the source to the network if from is not valid.
	Dial(ctx context.Context, from netip.Addr, addr string) (net.Conn, error)
}

// TCP is the operating system's Network.
type TCP struct{}

// Listen opens a socket.
func (TCP) Listen(addr string) (net.Listener, error) {
	return new(net.ListenConfig).Listen(context.Background(), "tcp", addr)
}

// Dial connects a socket.
func (TCP) Dial(ctx context.Context, from netip.Addr, addr string) (net.Conn, error) {
	var dialer net.Dialer
	if from.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))
	}
	return dialer.DialContext(ctx, "tcp", addr)
}
