//go:build !linux

package rpc

import "net"

func pathOf(net.Conn) path { return path{} }

func renewBBR(net.Conn) {}

func awaitRoom(net.Conn) error { return nil }

func limitUnsent(net.Conn, int) {}

func widenWindow(net.Conn) {}

func limitResending(net.Conn) {}

func unacknowledged(net.Conn) int { return 0 }
