package roster

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// A quietUDP is a socket that the runtime's poller does not watch. That wakes a thread for every datagram, even while no
// goroutine reads, and UDP has no low-water mark. Only the calls that go through SyscallConn work, with MSG_DONTWAIT.
type quietUDP struct {
	*net.UDPConn          // closed, and kept for its address
	file         *os.File // the socket
	bell         *os.File // an epoll set that the runtime does watch, in which await arms the socket for one event
}

// newQuietUDP takes over a socket, unless it fails.
func newQuietUDP(conn *net.UDPConn) (*quietUDP, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	var own int
	closed := raw.Control(func(fd uintptr) { own, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(closed, err); err != nil {
		return nil, errors.Join(err, unix.Close(bell))
	}
	// The runtime watches a new file only if it does not block. These fail only on a bad descriptor.
	_, _, _ = conn.Close(), unix.SetNonblock(own, false), unix.SetNonblock(bell, true)
	return &quietUDP{conn, os.NewFile(uintptr(own), "roll calls"), os.NewFile(uintptr(bell), "roll calls' bell")}, nil
}

func (q *quietUDP) SyscallConn() (syscall.RawConn, error) { return q.file.SyscallConn() }

func (q *quietUDP) Close() error { return errors.Join(q.bell.Close(), q.file.Close()) }

// await returns when a datagram may be waiting, or with net.ErrClosed.
func (q *quietUDP) await() error {
	socket, _ := q.file.SyscallConn() // These fail only on a nil file.
	bell, _ := q.bell.SyscallConn()
	armed, events := false, make([]unix.EpollEvent, 1)
	err := bell.Read(func(set uintptr) (rang bool) {
		if !armed {
			armed = true
			_ = socket.Control(func(fd uintptr) { // If it is closed, so is the bell.
				once := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
				if unix.EpollCtl(int(set), unix.EPOLL_CTL_MOD, int(fd), once) != nil {
					rang = unix.EpollCtl(int(set), unix.EPOLL_CTL_ADD, int(fd), once) != nil
				}
			})
		}
		n, _ := unix.EpollWait(int(set), events, 0)
		return rang || n > 0
	})
	if err != nil {
		return net.ErrClosed
	}
	return nil
}
