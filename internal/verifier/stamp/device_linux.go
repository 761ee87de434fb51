package stamp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// socketBuffer holds a burst, or a short stall's worth of packets. The kernel
// grants at most net.core.rmem_max and wmem_max, and uses only what is queued.
const socketBuffer = 4 << 20

// device makes only raw system calls that cannot block. An ordinary call would
// wake the runtime's monitor thread, which costs more than a packet does.
type device struct {
	*waiter
	file *os.File
	raw  syscall.RawConn
	six  bool // the socket's family is IPv6
	wide bool // it listens on every address

	in, stamps *batch    // belong to the goroutine that receives
	out        sync.Pool // of *batch

	ingress *ingress
	// changed is set from a change to the interfaces until the datagrams that came before it have been read.
	changed bool
	// receive is receiveOn, bound once.
	receive func(fd uintptr)
}

// newDevice turns on the socket's timestamps and takes it over, closing conn.
func newDevice(conn *net.UDPConn, host Host) (*device, error) {
	defer conn.Close()
	local, _ := conn.LocalAddr().(*net.UDPAddr)
	d := &device{six: local.IP.To4() == nil, wide: local.IP.IsUnspecified(), in: newBatch(0), stamps: newBatch(unix.MSG_ERRQUEUE)}
	d.receive = d.receiveOn
	d.out.New = func() any { return newBatch(0) }

	fd, err := detach(conn)
	if err != nil {
		return nil, err
	}
	d.file = os.NewFile(uintptr(fd), "udp")
	d.raw, _ = d.file.SyscallConn() // fails only on a nil file
	err = errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPING, unix.SOF_TIMESTAMPING_RX_SOFTWARE|unix.SOF_TIMESTAMPING_SOFTWARE),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer),
		unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_RECVFRAGSIZE, 1), // an IPv6 socket also takes IPv4
	)
	if d.six {
		err = errors.Join(err,
			unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_RECVPKTINFO, 1), unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_RECVFRAGSIZE, 1))
	} else {
		err = errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_PKTINFO, 1))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("set up a socket with timestamps: %w", err), d.file.Close())
	}
	if d.ingress, err = newIngress(host); err != nil {
		return nil, errors.Join(err, d.file.Close())
	}
	if d.waiter, err = newWaiter(fd, func() { d.Stamps() }); err != nil {
		return nil, errors.Join(err, d.file.Close(), d.ingress.close())
	}
	return d, nil
}

// detach returns a copy of the socket that Go's poller will leave alone, as it
// does any descriptor in blocking mode.
func detach(conn *net.UDPConn) (fd int, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	err = control(raw, func(original int) (err error) {
		if err = unix.SetNonblock(original, false); err == nil {
			fd, err = unix.FcntlInt(uintptr(original), unix.F_DUPFD_CLOEXEC, 0)
		}
		return err
	})
	return fd, err
}

func (d *device) Receive() []Datagram { return d.collect(d.in, d.receive) }
func (d *device) Stamps() []Datagram  { return d.collect(d.stamps, d.stamps.receive) }

func (d *device) collect(b *batch, receive func(fd uintptr)) []Datagram {
	if d.raw.Control(receive) != nil {
		return nil
	}
	return b.got
}

// receiveOn takes the stamp from each datagram that did not come through a direct interface.
func (d *device) receiveOn(fd uintptr) {
	d.in.recvmmsg(fd)
	fresh := len(d.in.got) > 0 && d.ingress.refresh()
	for i := range d.in.got {
		got := &d.in.got[i]
		if fresh || d.changed || !d.ingress.direct[got.through] {
			got.At = 0
		}
		if !d.wide {
			got.Local = netip.Addr{}
		}
	}
	d.changed = fresh || d.changed && len(d.in.got) == BatchSize
}

func (d *device) Send(out []Datagram) {
	b, _ := d.out.Get().(*batch)
	defer d.out.Put(b)
	for len(out) > 0 {
		out = out[b.load(out, d.six):]
		_ = d.raw.Control(b.send) // fails only once closed
	}
}

func (d *device) Close() error { return errors.Join(d.close(), d.file.Close(), d.ingress.close()) }
