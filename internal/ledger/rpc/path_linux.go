package rpc

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// socketOf returns the socket under a connection, or nil.
func socketOf(conn net.Conn) syscall.RawConn {
	switch conn := conn.(type) {
	case interface{ NetConn() net.Conn }:
		return socketOf(conn.NetConn())
	case *net.TCPConn:
		raw, _ := conn.SyscallConn() // nil after an error
		return raw
	default:
		return nil
	}
}

// onSocket calls f with the socket under a connection, unless that has been closed.
func onSocket(conn net.Conn, f func(fd int)) {
	if raw := socketOf(conn); raw != nil {
		_ = raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}

// awaitRoom returns once the socket's buffer has room and little in it is unsent, or fails as a write would.
func awaitRoom(conn net.Conn) error {
	raw := socketOf(conn)
	if raw == nil {
		return nil
	}
	return raw.Write(func(fd uintptr) bool {
		// A poll that finds no room is also what makes the kernel tell when there is.
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
		return ready > 0 || err != nil
	})
}

func limitUnsent(conn net.Conn, bytes int) {
	onSocket(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) }) // it affects only speed
}

// firstWindow is about what the peak has on its way between two zones.
const firstWindow = 2 << 20

// widenWindow lets the peer of a new connection send firstWindow as soon as its own congestion control does. Linux would take ten
// round trips or more to offer that, and all lanes would wait for a new one meanwhile. Asking to be woken only for so many bytes
// makes it allow for them. Unlike setting the buffer's size, that needs no privilege and leaves it free to grow. No memory is taken yet.
func widenWindow(conn net.Conn) {
	onSocket(conn, func(fd int) {
		for _, wakeFor := range []int{firstWindow, 1} {
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, wakeFor) // Where the first works, so does the second.
		}
	})
}

// limitResending ends a connection whose bytes stay unacknowledged for as long as a write may take. If only large packets are
// lost, the peer is still heard, and TCP would back off for minutes after the fault has ended.
func limitResending(conn net.Conn) {
	onSocket(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(writeTimeout.Milliseconds())) // fails only once Write will too
	})
}

// renewBBR starts BBR afresh, if the connection uses it.
func renewBBR(conn net.Conn) {
	onSocket(conn, func(fd int) {
		if name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); name == "bbr" && mayChooseBBR() {
			_ = restartBBR(fd) // it affects only speed
		}
	})
}

// restartBBR goes by way of Reno, since choosing the algorithm that is in use does nothing.
func restartBBR(fd int) error {
	return errors.Join(
		unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"),
		unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"))
}

// mayChooseBBR tries it on a spare socket. Where only the administrator may, a connection would be left with Reno.
var mayChooseBBR = sync.OnceValue(func() bool {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	return err == nil && errors.Join(restartBBR(fd), unix.Close(fd)) == nil
})

func pathOf(conn net.Conn) (p path) {
	onSocket(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			p = path{
				roundTrip: time.Duration(info.Rtt) * time.Microsecond, least: time.Duration(info.Min_rtt) * time.Microsecond,
				delivered: info.Bytes_acked, resent: info.Bytes_retrans,
			}
		}
	})
	return p
}

// unacknowledged counts the bytes that have been written to a connection, and may not have arrived.
func unacknowledged(conn net.Conn) (bytes int) {
	onSocket(conn, func(fd int) { bytes, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ) }) // 0 after an error
	return bytes
}
