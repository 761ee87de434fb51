//go:build unix

package web

import "syscall"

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
