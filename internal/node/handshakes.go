package node

import (
	"crypto/tls"
	"net"
	"sync/atomic"
)

// inTurns lets only so many of a listener's TLS handshakes compute at once. Thousands that arrive together would
// otherwise stand in the scheduler's queues, ahead of checks on open connections.
//
// A turn lasts from the reading of the client's hello to the first write, so no peer can hold one by being slow.
func inTurns(listener net.Listener, secure *tls.Config, atOnce int) (net.Listener, *tls.Config) {
	secure = secure.Clone()
	choose := secure.GetConfigForClient
	secure.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		conn := hello.Conn.(*turnConn)
		conn.turns <- struct{}{}
		conn.hasTurn.Store(true)
		if choose != nil {
			return choose(hello)
		}
		return nil, nil //nolint:nilnil // which keeps the config
	}
	return turnListener{listener, make(chan struct{}, atOnce)}, secure
}

type turnListener struct {
	net.Listener
	turns chan struct{}
}

func (l turnListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &turnConn{Conn: conn, turns: l.turns}, nil
}

type turnConn struct {
	net.Conn
	turns   chan struct{}
	hasTurn atomic.Bool
}

func (c *turnConn) endTurn() {
	if c.hasTurn.Swap(false) {
		<-c.turns
	}
}

func (c *turnConn) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

func (c *turnConn) Close() error {
	c.endTurn()
	return c.Conn.Close()
}
