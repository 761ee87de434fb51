package stamp

import (
	"encoding/binary"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mmsghdr is the kernel's struct of that name.
type mmsghdr struct {
	unix.Msghdr
	size uint32
}

// slot is the memory that one message points to.
type slot struct {
	control [192]byte // first, to be aligned
	iovec   unix.Iovec
	name    [unix.SizeofSockaddrInet6]byte
	data    [MaxDatagram]byte
}

// batch is the argument of recvmmsg or sendmmsg.
type batch struct {
	headers [BatchSize]mmsghdr
	slots   [BatchSize]slot
	flags   uintptr    // for receiving
	used    int        // headers that are loaded, or that the kernel has changed
	got     []Datagram // what was last received

	// The two methods, bound once so that passing them allocates nothing.
	receive, send func(fd uintptr)
}

func newBatch(flags uintptr) *batch {
	b := &batch{flags: flags, used: BatchSize}
	b.receive, b.send = b.recvmmsg, b.sendmmsg
	for i := range b.headers {
		h, s := &b.headers[i], &b.slots[i]
		h.Name, h.Iov, h.Control = &s.name[0], &s.iovec, &s.control[0]
		h.SetIovlen(1)
		s.iovec.Base = &s.data[0]
		s.iovec.SetLen(len(s.data))
	}
	return b
}

func call(trap, fd uintptr, headers []mmsghdr, flags uintptr) int {
	n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), flags|unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

func (b *batch) recvmmsg(fd uintptr) {
	for i := range b.used {
		b.headers[i].Namelen = unix.SizeofSockaddrInet6
		b.headers[i].SetControllen(len(b.slots[i].control))
	}
	b.used = call(unix.SYS_RECVMMSG, fd, b.headers[:], b.flags)
	b.got = b.got[:0]
	for i := range b.used {
		h, s := &b.headers[i], &b.slots[i]
		d := Datagram{Data: s.data[:h.size]}
		d.Remote = parseName(s.name[:h.Namelen])
		if d.parseControl(s.control[:h.Controllen]); h.Flags&unix.MSG_CTRUNC != 0 {
			d.At = 0 // the message that tells of fragments may be the one that was cut
		}
		b.got = append(b.got, d)
	}
}

// load copies in as many datagrams as fit, and returns how many.
func (b *batch) load(out []Datagram, six bool) int {
	b.used = min(len(out), BatchSize)
	for i := range b.used {
		h, s, d := &b.headers[i], &b.slots[i], &out[i]
		s.iovec.SetLen(copy(s.data[:], d.Data))
		h.Namelen = uint32(len(appendName(s.name[:0], d.Remote, six)))
		h.SetControllen(len(d.appendControl(s.control[:0], six)))
	}
	return b.used
}

func (b *batch) sendmmsg(fd uintptr) {
	for sent := 0; sent < b.used; {
		// A call stops at the first message that fails. That one is skipped.
		sent += max(1, call(unix.SYS_SENDMMSG, fd, b.headers[sent:b.used], 0))
	}
}

func parseName(name []byte) netip.AddrPort {
	var addr netip.Addr
	switch len(name) {
	case unix.SizeofSockaddrInet4:
		addr = netip.AddrFrom4([4]byte(name[4:]))
	case unix.SizeofSockaddrInet6:
		addr = netip.AddrFrom16([16]byte(name[8:])).Unmap()
	default:
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(addr, binary.BigEndian.Uint16(name[2:]))
}

func appendName(b []byte, to netip.AddrPort, six bool) []byte {
	addr := to.Addr().As16()
	if six {
		b = binary.BigEndian.AppendUint16(binary.NativeEndian.AppendUint16(b, unix.AF_INET6), to.Port())
		return append(append(append(b, 0, 0, 0, 0), addr[:]...), 0, 0, 0, 0)
	}
	b = binary.BigEndian.AppendUint16(binary.NativeEndian.AppendUint16(b, unix.AF_INET), to.Port())
	return append(append(b, addr[12:]...), 0, 0, 0, 0, 0, 0, 0, 0)
}

// parseControl gives no stamp to a datagram that came in fragments. The kernel stamps it by the fragment that it handled
// last, which may have come first and waited for another core.
func (d *Datagram) parseControl(control []byte) {
	fragmented := false
	for len(control) >= unix.SizeofCmsghdr {
		h, data, rest, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			d.At = 0
			return
		}
		switch control = rest; {
		case h.Level == unix.SOL_SOCKET && h.Type == unix.SCM_TIMESTAMPING && len(data) >= int(unsafe.Sizeof(unix.Timespec{})):
			d.At = time.Duration((*unix.Timespec)(unsafe.Pointer(&data[0])).Nano())
		case h.Level == unix.SOL_IP && h.Type == unix.IP_PKTINFO && len(data) == unix.SizeofInet4Pktinfo:
			d.through, d.Local = int32(binary.NativeEndian.Uint32(data)), netip.AddrFrom4([4]byte(data[4:]))
		case h.Level == unix.SOL_IPV6 && h.Type == unix.IPV6_PKTINFO && len(data) == unix.SizeofInet6Pktinfo:
			d.through, d.Local = int32(binary.NativeEndian.Uint32(data[16:])), netip.AddrFrom16([16]byte(data)).Unmap()
		case h.Level == unix.SOL_IP && h.Type == unix.IP_RECVFRAGSIZE, h.Level == unix.SOL_IPV6 && h.Type == unix.IPV6_RECVFRAGSIZE:
			fragmented = true
		}
	}
	if fragmented {
		d.At = 0
	}
}

func (d *Datagram) appendControl(b []byte, six bool) []byte {
	var data []byte
	if d.Timed {
		// This stamp is taken on entry to the device's queue. The later one, from
		// the driver, is early enough only if each driver keeps to the rule.
		b, data = appendMessage(b, unix.SOL_SOCKET, unix.SO_TIMESTAMPING, 4)
		binary.NativeEndian.PutUint32(data, unix.SOF_TIMESTAMPING_TX_SCHED)
	}
	switch local := d.Local.As16(); {
	case !d.Local.IsValid():
	case six:
		b, data = appendMessage(b, unix.SOL_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo)
		copy(data, local[:])
	default:
		b, data = appendMessage(b, unix.SOL_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo)
		copy(data[4:], local[12:])
	}
	return b
}

// appendMessage appends a control message of zeros, within b's capacity, and
// also returns its data.
func appendMessage(b []byte, level, kind int32, size int) (all, data []byte) {
	all = b[:len(b)+unix.CmsgSpace(size)]
	message := all[len(b):]
	clear(message)
	h := (*unix.Cmsghdr)(unsafe.Pointer(&message[0]))
	h.Level, h.Type = level, kind
	h.SetLen(unix.CmsgLen(size))
	return all, message[unix.CmsgLen(0):]
}
