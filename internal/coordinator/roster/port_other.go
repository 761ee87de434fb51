//go:build !linux

package roster

import (
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/coordinator/queue"
)

func newPort(conn sockets.UDP, _ *queue.Queue) port { return plainPort{conn} }
