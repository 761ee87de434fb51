package link

import (
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// maxInFlight is far more than any exchange with a verifier has on its way.
const maxInFlight = 1 << 20

// pipe is a TCP connection across the link. Its bytes keep their order and none is lost. The line's thread owns it.
//
// It has no flow control: it breaks if more than maxInFlight bytes are on their way, or if a reader lets the kernel's
// buffers fill.
type pipe struct {
	line   *line
	path   *Path
	rng    *rand.Rand
	to     *member
	ends   [2]pipeEnd // what is read from the one at index outward travels outward
	broken bool
}

// pipeEnd is one socket, and the bytes that were read from it.
type pipeEnd struct {
	pipe     *pipe
	way      int
	fd       int
	lastDue  Time
	inFlight int
	finished bool // its end of stream has been passed on
}

// splice takes over copies of two connections. The program connected at the given time.
func (p *pipe) splice(program, verifier *net.TCPConn, connected Time) error {
	p.ends = [2]pipeEnd{{pipe: p, way: outward, fd: -1}, {pipe: p, way: inward, fd: -1}}
	// Across a real distance, the first byte would follow TCP's handshake.
	p.ends[outward].lastDue = connected + 3*p.path.oneWay(p.to)
	err := errors.Join(p.ends[outward].adopt(program), p.ends[inward].adopt(verifier))
	if err != nil {
		p.ends[outward].close()
	}
	return err
}

func (e *pipeEnd) adopt(conn *net.TCPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	if failed := raw.Control(func(fd uintptr) { e.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); failed != nil || err != nil {
		return errors.Join(failed, err)
	}
	return errors.Join(askForStamps(e.fd), e.pipe.line.watch(e.fd, e))
}

func (e *pipeEnd) receive() {
	p, in := e.pipe, e.pipe.line.inbox
	slot := &in.slots[0]
	// The stamp is that of the last segment read, so no byte is dated early.
	n, written, _, _, err := unix.Recvmsg(e.fd, slot.data[:], slot.control.bytes(), unix.MSG_DONTWAIT)
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		return
	}
	in.clock.read()
	if err != nil || n == 0 {
		n, written = 0, 0 // an empty parcel carries the end of the stream
		p.line.unwatch(e.fd)
	}
	if e.inFlight += n; e.inFlight > maxInFlight || p.to.cut.Load() {
		e.close()
		return
	}
	var jitter time.Duration
	if e.way == inward {
		jitter = p.path.Jitter(p.rng)
	}
	e.lastDue = max(e.lastDue, in.clock.arrival(slot.control.stamp(written))+p.path.oneWay(p.to)+jitter)
	p.line.hold(e.lastDue, e, 0, slot.data[:n])
}

func (e *pipeEnd) deliver(_ int, data []byte, _ Time) {
	if e.pipe.broken {
		return
	}
	other := &e.pipe.ends[1-e.way]
	if len(data) == 0 {
		e.finished = true
		if unix.Shutdown(other.fd, unix.SHUT_WR) != nil || other.finished {
			e.close()
		}
		return
	}
	e.inFlight -= len(data)
	if n, err := unix.SendmsgN(other.fd, data, nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL); err != nil || n < len(data) {
		e.close()
	}
}

// close breaks the whole pipe.
func (e *pipeEnd) close() {
	p := e.pipe
	if p.broken {
		return
	}
	p.broken = true
	for _, end := range p.ends {
		p.line.unwatch(end.fd)
		_ = unix.Close(end.fd)
	}
}
