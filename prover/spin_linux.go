package prover

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// spin keeps the core awake until a packet waits, or for so long at most.
func spin(conn net.Conn, most time.Duration) {
	socket, isReal := conn.(*net.UDPConn)
	if !isReal {
		return
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { // The read that follows meets any failure again.
		files := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		for began := time.Now(); time.Since(began) < most; {
			if n, err := unix.Poll(files, 0); n > 0 || err != nil && !errors.Is(err, unix.EINTR) {
				return
			}
		}
	})
}
