package stamp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// Port is a UDP address whose datagrams can be dealt out to several devices, so
// that several cores can serve it. It is not safe for concurrent use.
type Port struct {
	// Addr is where it listens.
	Addr netip.AddrPort
	// First has every datagram until Deal is called. Its owner closes it.
	First Device

	network string
	raw     syscall.RawConn
}

// Listen opens a port. It is not shared yet, so this fails if it is in use.
func Listen(address string) (*Port, error) { return listenOn("udp", address) }

func listenOn(network, address string) (*Port, error) {
	d, local, err := open(net.ListenConfig{}, network, address)
	if err != nil {
		return nil, err
	}
	return &Port{Addr: netip.MustParseAddrPort(local.String()), First: d, network: network, raw: d.raw}, nil
}

func open(config net.ListenConfig, network, address string) (*device, net.Addr, error) {
	packets, err := config.ListenPacket(context.Background(), network, address)
	if err != nil {
		return nil, nil, err
	}
	conn, _ := packets.(*net.UDPConn)
	local := conn.LocalAddr()
	d, err := newDevice(conn)
	return d, local, err
}

// Another opens one more device on the port. Until the next Deal, it may get
// any datagram.
func (p *Port) Another() (Device, error) {
	share := func(_, _ string, raw syscall.RawConn) error {
		return control(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	}
	if err := share("", "", p.raw); err != nil {
		return nil, fmt.Errorf("share %s: %w", p.Addr, err)
	}
	d, _, err := open(net.ListenConfig{Control: share}, p.network, p.Addr.String())
	if err != nil {
		return nil, err
	}
	return d, nil
}

// Deal divides the datagrams still to come between the first n devices opened,
// by their byte at an offset, modulo n. Shorter ones go to the first. It needs
// an earlier call of Another.
func (p *Port) Deal(n, offset int) error {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: uint32(offset)},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(n)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	return control(p.raw, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
}

func control(raw syscall.RawConn, do func(fd int) error) (err error) {
	closed := raw.Control(func(fd uintptr) { err = do(int(fd)) })
	return errors.Join(closed, err)
}
