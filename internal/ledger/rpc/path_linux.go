package rpc

import (
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// onSocket calls f with the socket under a connection, unless that has been closed.
func onSocket(conn net.Conn, f func(fd int)) {
	switch conn := conn.(type) {
	case interface{ NetConn() net.Conn }:
		onSocket(conn.NetConn(), f)
	case *net.TCPConn:
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}

func limitUnsent(conn net.Conn, bytes int) {
	onSocket(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) }) // it affects only speed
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
				unsent: info.Notsent_bytes > leastUnsent/4, delivered: info.Bytes_acked, resent: info.Bytes_retrans,
				cramped: time.Duration(info.Sndbuf_limited) * time.Microsecond,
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
