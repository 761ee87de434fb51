package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	batchPackets  = 16
	maxPacket     = 1500
	receiveBuffer = 4 << 20 // the kernel grants at most net.core.rmem_max
)

// handler takes a packet on the line's thread, with the time at which it reached the kernel. The packet is valid only
// during the call.
type handler func(packet []byte, from netip.AddrPort, arrived Time)

// socket is an IPv4 UDP socket that a line reads. Its methods belong to the line's thread.
type socket struct {
	line   *line
	fd     int
	addr   netip.AddrPort
	handle handler
}

// listen opens a socket on the line. Port 0 takes any free port.
func (l *line) listen(addr netip.AddrPort, handle handler) (*socket, error) {
	if !addr.Addr().Is4() {
		return nil, fmt.Errorf("link: %s is not an IPv4 address", addr)
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("link: open a socket: %w", err)
	}
	s := &socket{line: l, fd: fd, handle: handle}
	err = errors.Join(
		askForStamps(fd),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBuffer),
		unix.Bind(fd, &unix.SockaddrInet4{Addr: addr.Addr().As4(), Port: int(addr.Port())}),
		l.watch(fd, s),
	)
	bound, nameErr := unix.Getsockname(fd)
	if err = errors.Join(err, nameErr); err != nil {
		s.close()
		return nil, fmt.Errorf("link: listen on %s: %w", addr, err)
	}
	s.addr = netip.AddrPortFrom(addr.Addr(), uint16(bound.(*unix.SockaddrInet4).Port))
	return s, nil
}

// send sends a packet now. One that the kernel refuses, or that is not for IPv4, is lost, as on any network.
func (s *socket) send(packet []byte, to netip.AddrPort) {
	if !to.Addr().Is4() {
		return
	}
	name := unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: to.Addr().As4()}
	binary.BigEndian.PutUint16(portBytes(&name), to.Port())
	_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(packet))),
		uintptr(len(packet)), 0, uintptr(unsafe.Pointer(&name)), unix.SizeofSockaddrInet4)
}

// close closes the socket. Packets sent afterwards are lost.
func (s *socket) close() {
	s.line.unwatch(s.fd)
	_ = unix.Close(s.fd)
	s.fd = -1
}

// receive hands one batch of packets to the handler.
func (s *socket) receive() {
	in := s.line.inbox
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG,
		uintptr(s.fd), uintptr(unsafe.Pointer(&in.headers[0])), batchPackets, unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return
	}
	in.clock.read()
	for i := range n {
		header, slot := &in.headers[i], &in.slots[i]
		from := netip.AddrPortFrom(netip.AddrFrom4(slot.name.Addr), binary.BigEndian.Uint16(portBytes(&slot.name)))
		arrived := in.clock.arrival(slot.control.stamp(int(header.Controllen)))
		header.SetControllen(int(unsafe.Sizeof(slot.control)))
		s.line.releasePunctual()
		s.handle(slot.data[:header.length], from, arrived)
	}
}

func portBytes(name *unix.RawSockaddrInet4) []byte {
	return (*[2]byte)(unsafe.Pointer(&name.Port))[:]
}

// inbox is the memory for one recvmmsg call, shared by all of a line's sockets.
type inbox struct {
	clock   stampClock
	headers [batchPackets]struct {
		unix.Msghdr
		length uint32
	}
	slots [batchPackets]struct {
		name    unix.RawSockaddrInet4
		vector  unix.Iovec
		control stampMessage
		data    [maxPacket]byte
	}
}

func newInbox() *inbox {
	in := &inbox{clock: newStampClock()}
	for i := range in.slots {
		header, slot := &in.headers[i], &in.slots[i]
		slot.vector.Base = &slot.data[0]
		slot.vector.SetLen(maxPacket)
		header.Name, header.Namelen = (*byte)(unsafe.Pointer(&slot.name)), unix.SizeofSockaddrInet4
		header.Iov, header.Control = &slot.vector, (*byte)(unsafe.Pointer(&slot.control))
		header.SetIovlen(1)
		header.SetControllen(int(unsafe.Sizeof(slot.control)))
	}
	return in
}

func askForStamps(fd int) error {
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// stampMessage is the only control message that the link's sockets ask for.
type stampMessage struct {
	header unix.Cmsghdr
	time   unix.Timespec
}

func (m *stampMessage) bytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(m)), unsafe.Sizeof(*m))
}

// stamp returns the time since the Unix epoch, or zero if the bytes that the kernel wrote hold none.
func (m *stampMessage) stamp(written int) time.Duration {
	if written < len(m.bytes()) || m.header.Level != unix.SOL_SOCKET || m.header.Type != unix.SCM_TIMESTAMPNS {
		return 0
	}
	return time.Duration(m.time.Nano())
}
