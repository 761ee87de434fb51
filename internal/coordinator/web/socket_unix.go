//go:build unix

package web

import (
	"cmp"
	"errors"
	"io"
	"net"
	"syscall"
)

func rawOf(conn net.Conn) (raw syscall.RawConn) {
	if kernels, isReal := conn.(syscall.Conn); isReal {
		raw, _ = kernels.SyscallConn() // It is nil if this fails.
	}
	return raw
}

// readNow reads without waiting, and reports whether it got bytes or an error.
func readNow(conn syscall.RawConn, p []byte) (n int, got bool, err error) {
	closed := conn.Control(func(fd uintptr) { n, err = syscall.Read(int(fd), p) })
	switch {
	case errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EINTR):
		return 0, false, nil
	case n <= 0:
		return 0, true, cmp.Or(closed, err, io.EOF)
	}
	return n, true, nil
}

// setQuiet has less than a buffer wake nobody. A read that does not wait still gets it.
func setQuiet(conn syscall.RawConn, quiet bool) {
	least := 1
	if quiet {
		least = socketBytes
	}
	// This fails only on a socket that is closed.
	_ = conn.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, least) })
}

// writeNow writes as much as the kernel takes without waiting. An error is left for the next write to find.
func writeNow(conn syscall.RawConn, p []byte) (n int) {
	if conn == nil {
		return 0
	}
	_ = conn.Write(func(fd uintptr) bool {
		n, _ = syscall.Write(int(fd), p)
		return true
	})
	return max(n, 0)
}
