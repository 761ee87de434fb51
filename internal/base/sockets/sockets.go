// Package sockets is where nodes, clients and provers get their sockets, so that a test can run them all in one process
// in fake time. A verifier's own port is not among them: see package stamp.
package sockets

import (
	"context"
	"io"
	"net"
	"net/netip"
	"os"
)

// A Network opens sockets. Where a source address is not valid, the network chooses one.
type Network interface {
	// Listen and Dial are for streams: the kind is "tcp" or "unix".
	Listen(ctx context.Context, kind, address string) (net.Listener, error)
	Dial(ctx context.Context, from netip.Addr, kind, address string) (net.Conn, error)
	ListenUDP(at netip.AddrPort) (UDP, error)
	DialUDP(from netip.Addr, to netip.AddrPort) (net.Conn, error)
	Pipe() (io.ReadCloser, io.WriteCloser, error)
}

// UDP is a socket that is not connected.
type UDP interface {
	net.Conn
	ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error)
}

// Default is the operating system's network. Only package simtest replaces it, before its test begins.
var Default Network = system{}

type system struct{}

func (system) Listen(ctx context.Context, kind, address string) (net.Listener, error) {
	return new(net.ListenConfig).Listen(ctx, kind, address)
}

func (system) Dial(ctx context.Context, from netip.Addr, kind, address string) (net.Conn, error) {
	var dialer net.Dialer
	if from.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))
	}
	if kind == "tcp" {
		return dialTCP(ctx, &dialer, Names, address)
	}
	return dialer.DialContext(ctx, kind, address)
}

func (system) ListenUDP(at netip.AddrPort) (UDP, error) {
	return net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
}

func (system) DialUDP(from netip.Addr, to netip.AddrPort) (net.Conn, error) {
	return net.DialUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(from, 0)), net.UDPAddrFromAddrPort(to))
}

func (system) Pipe() (io.ReadCloser, io.WriteCloser, error) { return os.Pipe() }
