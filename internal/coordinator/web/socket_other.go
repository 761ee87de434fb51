//go:build !unix

package web

import "syscall"

func writeNow(syscall.RawConn, []byte) int { return 0 }
