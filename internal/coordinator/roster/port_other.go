//go:build !linux

package roster

import "regioncheck/internal/base/sockets"

func newPort(conn sockets.UDP) port { return plainPort{conn} }
