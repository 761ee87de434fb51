//go:build !linux

package prover

import (
	"net"
	"time"
)

func spin(net.Conn, time.Duration) {}
