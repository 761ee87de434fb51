package stamp

import (
	"encoding/binary"
	"io"
	"math"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Streams is the clock and the scratch space for connections that one goroutine works.
type Streams struct {
	clock   Clock
	history history
	stamps  *batch
	control [4]uint64 // aligned
}

// NewStreams returns a Streams that uses the clock.
func NewStreams(clock Clock) *Streams {
	return &Streams{clock: clock, stamps: newBatch(unix.MSG_ERRQUEUE)}
}

// Now reads the raw clock.
func (s *Streams) Now() time.Duration { return s.read().After }

func (s *Streams) read() Reading {
	r := s.clock()
	s.history.add(r)
	return r
}

// Stream is one TCP connection. Where a call would block, it fails with EAGAIN.
//
// It uses no receive stamp, since nothing tells a TCP socket that a segment came in fragments or through a tunnel, and
// the stamp may then be an earlier packet's. It has the kernel stamp the moment at which a write is acknowledged. The
// kernel reads its clock for that while TCP handles the acknowledging segment, which is after all of it has come. If
// that segment is the only one since the stream was last looked at, no byte that has been read came later.
type Stream struct {
	FD     int
	Remote netip.AddrPort
	// Arrived is no earlier than the arrival of any byte read so far. Stamped says that it is the kernel's stamp.
	Arrived time.Duration
	Stamped bool
	// Left is no later than the departure of any byte of the last write, but for the first under TimesTCP.
	Left time.Duration
	// TCPMicros is the least round trip that TCP had measured at any look, or 0. The kernel forgets its own after some minutes,
	// and without TimesTCP its later samples wait for the prover's answers.
	TCPMicros uint32
	// Timed marks the next write as one whose reply is timed.
	Timed bool
	// TimesTCP has the far end acknowledge each timed write at once, so that TCP measures as many round trips as there are
	// replies. The first byte of such a write must be no secret, and its reply is timed by the clock.
	TimesTCP bool
	// Last marks the next write as the last. The end of the stream then goes in the same segment.
	Last bool

	streams  *Streams
	segments uint32 // that had come at the last look
	looked   bool   // there has been a look since the last read
	awaited  bool   // a timed write has had no reply
	filtered bool   // bare acknowledgements are dropped
}

// Accept takes the oldest connection that is waiting.
func (s *Streams) Accept(l *Listener) (Stream, error) {
	var name [unix.SizeofSockaddrInet6]byte
	size := uint32(len(name))
	fd, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4,
		uintptr(l.FD), uintptr(unsafe.Pointer(&name)), uintptr(unsafe.Pointer(&size)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	if errno != 0 {
		return Stream{}, errno
	}
	return Stream{FD: int(fd), Remote: parseName(name[:size]), streams: s}, nil
}

// Silence returns how long ago data last came, to within a few milliseconds.
func (c *Stream) Silence() time.Duration {
	return time.Duration(c.info().Last_data_recv) * time.Millisecond
}

// info is all zeros if the kernel does not give it.
func (c *Stream) info() (info unix.TCPInfo) {
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT,
		uintptr(c.FD), unix.SOL_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}

// look returns how many segments have come since the last look, and the latest stamp since then or 0. The count is
// taken first, so a segment that comes during a look is counted by the next, and can only make this stamp later.
func (c *Stream) look() (segments uint32, stamp time.Duration) {
	before, stamps := c.segments, c.streams.stamps
	info := c.info()
	c.segments, c.looked = info.Segs_in, true
	if least := info.Min_rtt; least != 0 && least != math.MaxUint32 && (c.TCPMicros == 0 || least < c.TCPMicros) {
		c.TCPMicros = least
	}
	for more := true; more; more = len(stamps.got) == BatchSize {
		stamps.recvmmsg(uintptr(c.FD))
		if n := len(stamps.got); n > 0 {
			stamp = stamps.got[n-1].At
		}
	}
	return c.segments - before, stamp
}

// Read also brings Arrived up to date: by the kernel's stamp where that is safe, and otherwise by the clock.
func (c *Stream) Read(b []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(c.FD), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), 0, 0, 0)
	switch {
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	at := c.streams.read().Before
	c.looked, c.Stamped = false, false
	if c.awaited {
		c.awaited = false
		switch segments, stamp := c.look(); {
		case segments > 1:
			c.DropBareAcks()
		case segments == 1 && stamp != 0:
			if offset, known := c.streams.history.offsetSince(stamp); known {
				at, c.Stamped = min(at, stamp+offset), true
			}
		}
	}
	c.Arrived = max(c.Arrived, at)
	return int(n), nil
}

// bareAcks is a socket filter, which sees a segment from its TCP header on. It drops those that only acknowledge.
var bareAcks = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 13},         // the flags
	{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 7, Jt: 7}, // FIN, SYN or RST
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 12},
	{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: 0xf0},
	{Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: 2}, // the header's length
	{Code: unix.BPF_MISC | unix.BPF_TAX},
	{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
	{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_X, Jt: 1},
	{Code: unix.BPF_RET | unix.BPF_K},
	{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1},
}

// DropBareAcks leaves it to the reply to acknowledge each timed write. Systems acknowledge at once after a pause,
// and some while a connection is young, and would otherwise get no stamp. It lasts until a write that is not timed.
// If the kernel refuses the filter, they are timed by the clock.
func (c *Stream) DropBareAcks() {
	if !c.filtered && !c.TimesTCP {
		c.filtered = true
		_ = dropBareAcks(c.FD)
	}
}

func dropBareAcks(fd int) error {
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(bareAcks)), Filter: &bareAcks[0]})
}

// RefusesStreamFilters reports whether DropBareAcks does nothing, as on newer kernels without CAP_NET_ADMIN.
func RefusesStreamFilters() bool {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return true
	}
	defer unix.Close(fd)
	return dropBareAcks(fd) != nil
}

// Write fails unless the kernel takes everything at once.
func (c *Stream) Write(b []byte) (int, error) {
	if !c.Timed || !c.TimesTCP {
		return c.writeSegment(b)
	}
	// A kernel holds back its acknowledgement of one segment until there is a reply to carry it, but not that of two.
	// Left is that of the second, which has all that the far end could not know.
	c.Timed = false
	if _, err := c.writeSegment(b[:1]); err != nil {
		return 0, err
	}
	c.Timed = true
	n, err := c.writeSegment(b[1:])
	return 1 + n, err
}

func (c *Stream) writeSegment(b []byte) (int, error) {
	vector := unix.Iovec{Base: unsafe.SliceData(b)}
	vector.SetLen(len(b))
	message, flags := unix.Msghdr{Iov: &vector, Iovlen: 1}, unix.MSG_NOSIGNAL
	switch c.awaited, c.Timed = c.Timed, false; {
	case c.awaited:
		if !c.looked {
			c.look()
		}
		space := unsafe.Slice((*byte)(unsafe.Pointer(&c.streams.control)), unsafe.Sizeof(c.streams.control))
		control, data := appendMessage(space[:0], unix.SOL_SOCKET, unix.SO_TIMESTAMPING, 4)
		binary.NativeEndian.PutUint32(data, unix.SOF_TIMESTAMPING_TX_ACK)
		message.Control = &control[0]
		message.SetControllen(len(control))
	case c.filtered: // no reply will acknowledge this write
		c.filtered = false
		_ = unix.SetsockoptInt(c.FD, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	}
	if c.Last {
		flags |= unix.MSG_MORE
		// Closing would send it too, but not if the prover has sent something that is unread.
		defer unix.RawSyscall(unix.SYS_SHUTDOWN, uintptr(c.FD), unix.SHUT_WR, 0) //nolint:errcheck // the prover has gone
	}
	c.Left = c.streams.Now()
	n, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(c.FD), uintptr(unsafe.Pointer(&message)), uintptr(flags))
	switch {
	case errno != 0:
		return 0, errno
	case int(n) < len(b):
		return int(n), io.ErrShortWrite
	}
	return len(b), nil
}

// Close never blocks or fails, since the socket does not linger.
func (c *Stream) Close() error {
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(c.FD), 0, 0)
	c.FD = -1
	return nil
}
