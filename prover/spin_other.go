//go:build !linux

package prover

import (
	"net"
	"time"
)

func spin(*net.UDPConn, time.Duration) {}
