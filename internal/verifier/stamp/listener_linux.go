package stamp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// silentSeconds is how long the kernel keeps a connection to itself while nothing comes over it.
const silentSeconds = 1

// Listener is a TCP port whose connections can be timed. Go's poller does not watch it, and nothing blocks.
type Listener struct {
	Addr netip.AddrPort
	FD   int
}

// ListenStreams opens a port with so many listeners, between which the kernel divides the connections. It fails if the
// address is in use.
func ListenStreams(address string, count int) (listeners []*Listener, err error) {
	for config := (net.ListenConfig{}); len(listeners) < count; config.Control = share {
		l, err := listenStreams(config, address, count > 1)
		if err != nil {
			for _, l := range listeners {
				err = errors.Join(err, l.Close())
			}
			return nil, err
		}
		listeners, address = append(listeners, l), l.Addr.String()
	}
	return listeners, nil
}

// onePath refuses Multipath TCP, which Go accepts by default. With it a prover could connect from one address and be timed from others.
func onePath(config net.ListenConfig) *net.ListenConfig {
	config.SetMultipathTCP(false)
	return &config
}

func listenStreams(config net.ListenConfig, address string, shared bool) (*Listener, error) {
	original, err := onePath(config).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	defer original.Close()
	raw, err := original.(*net.TCPListener).SyscallConn()
	if err == nil && shared {
		err = share("", "", raw)
	}
	if err != nil {
		return nil, err
	}
	l := &Listener{Addr: netip.MustParseAddrPort(original.Addr().String())}
	err = control(raw, func(fd int) (err error) {
		// Connections inherit the first three. Every segment is soon answered, so none needs an acknowledgement of its own.
		err = errors.Join(
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPING, unix.SOF_TIMESTAMPING_SOFTWARE|unix.SOF_TIMESTAMPING_OPT_TSONLY),
			unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_NODELAY, 1),
			unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_QUICKACK, 0),
			unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_DEFER_ACCEPT, silentSeconds),
		)
		if err == nil {
			l.FD, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("set up %s with timestamps: %w", l.Addr, err)
	}
	return l, nil
}

// Close closes the port. Its connections stay open.
func (l *Listener) Close() error { return unix.Close(l.FD) }
