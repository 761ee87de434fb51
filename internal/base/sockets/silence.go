package sockets

import (
	"net"
	"time"
)

// FailWhenSilent has a TCP connection fail once its peer's machine has acknowledged nothing for so long, until undo is
// called. A machine acknowledges however busy its programs are, so this tells a cut from a slow peer.
// It looks through wrappers that have a NetConn, and does nothing for other connections.
func FailWhenSilent(conn net.Conn, limit time.Duration) (undo func()) {
	switch conn := conn.(type) {
	case interface{ NetConn() net.Conn }:
		return FailWhenSilent(conn.NetConn(), limit)
	case *net.TCPConn: // An option that is refused leaves the caller's own timeout.
		_ = conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: int(limit / time.Second)})
		setUserTimeout(conn, limit)
		return func() {
			_ = conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true})
			setUserTimeout(conn, 0)
		}
	}
	return func() {}
}
