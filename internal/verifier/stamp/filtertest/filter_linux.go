// Package filtertest is for tests that need socket filters.
package filtertest

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Need skips the test on a kernel that lets only a privileged user filter a TCP socket.
func Need(tb testing.TB) {
	tb.Helper()
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(tb, err)
	err = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	require.NoError(tb, unix.Close(fd))
	if errors.Is(err, unix.EPERM) && unix.Geteuid() != 0 {
		tb.Skip("this kernel lets only a privileged user filter a TCP socket")
	}
}
