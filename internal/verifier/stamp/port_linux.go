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

// Listen opens a port with so many devices, for as many cores. It deals datagrams out by their byte at an offset, modulo
// that number, and shorter ones to the first. It fails if the address is in use.
func Listen(address string, devices, offset int, host Host) (*Port, error) {
	return listenOn("udp", address, devices, offset, host)
}

func listenOn(network, address string, devices, offset int, host Host) (*Port, error) {
	first, local, err := open(net.ListenConfig{}, network, address, host)
	if err != nil {
		return nil, err
	}
	p := &Port{Addr: netip.MustParseAddrPort(local.String()), Devices: []Device{first}}
	if !p.Addr.Addr().IsLoopback() { // Loopback gives each packet a new stamp.
		p.Doubt = host.Doubt
	}
	if devices == 1 {
		return p, nil
	}
	for err = share("", "", first.raw); err == nil && len(p.Devices) < devices; {
		var another *device
		if another, _, err = open(net.ListenConfig{Control: share}, network, p.Addr.String(), host); err == nil {
			p.Devices = append(p.Devices, another)
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("share %s between %d sockets: %w", p.Addr, devices, err), p.Close())
	}
	deal(first.raw, devices, offset)
	return p, nil
}

func open(config net.ListenConfig, network, address string, host Host) (*device, net.Addr, error) {
	packets, err := config.ListenPacket(context.Background(), network, address)
	if err != nil {
		return nil, nil, err
	}
	conn, _ := packets.(*net.UDPConn)
	local := conn.LocalAddr()
	d, err := newDevice(conn, host)
	return d, local, err
}

// share lets more sockets have a port. The first gets this only once it is bound, so that it never joins another program's.
func share(_, _ string, raw syscall.RawConn) error {
	return control(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
}

// deal ignores a failure. The kernel then deals by address, which is only less even.
func deal(raw syscall.RawConn, n, offset int) {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: uint32(offset)},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(n)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	_ = control(raw, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
}

func control(raw syscall.RawConn, do func(fd int) error) (err error) {
	closed := raw.Control(func(fd uintptr) { err = do(int(fd)) })
	return errors.Join(closed, err)
}
