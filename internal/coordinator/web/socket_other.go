//go:build !unix

package web

import (
	"net"
	"syscall"
)

func rawOf(net.Conn) syscall.RawConn                     { return nil }
func writeNow(syscall.RawConn, []byte) int               { return 0 }
func readNow(syscall.RawConn, []byte) (int, bool, error) { return 0, false, nil }
func setQuiet(syscall.RawConn, bool)                     {}
