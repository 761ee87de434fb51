package node

import (
	"context"
	"crypto/tls"
	"hash/maphash"
	"net"
	"strconv"
	"sync/atomic"

	"regioncheck/internal/base/fair"
	"regioncheck/internal/coordinator/queue"
	"regioncheck/internal/pki/identity"
)

// handshakeOwners bounds the accounts, which addresses share by their hash.
const handshakeOwners = 1024

// inTurns lets only so many of a listener's TLS handshakes compute at once. Thousands that arrive together would
// otherwise stand in the scheduler's queues, ahead of checks on open connections. Addresses alternate, and
// between two handshakes the requests that have arrived are read. Nodes have a queue of their own, so that no client
// waits behind a whole fleet that is connecting.
//
// A turn lasts from the reading of the client's hello to the first write, so no peer can hold one by being slow.
func inTurns(listener net.Listener, secure *tls.Config, atOnce int) (net.Listener, *tls.Config) {
	secure = secure.Clone()
	choose, turns, seed := secure.GetConfigForClient, fair.NewTurns(fair.Limits{Each: atOnce, All: atOnce}), maphash.MakeSeed()
	nodesTurns := fair.NewTurns(fair.Limits{Each: 1, All: 1})
	secure.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		conn := hello.Conn.(*turnConn)
		owner := maphash.String(seed, fair.Source(conn.RemoteAddr().String())) % handshakeOwners
		turns := turns
		if identity.CallsAsNode(hello) {
			turns = nodesTurns
		}
		// One that waited longer would time out halfway, and a long queue would then complete none.
		waiting, cancel := context.WithTimeout(conn.open, headerTimeout/2)
		defer cancel()
		end, err := turns.Take(waiting, strconv.FormatUint(owner, 10))
		if err != nil {
			return nil, err
		}
		conn.end.Store(&end)
		if choose != nil {
			return choose(hello)
		}
		return nil, nil //nolint:nilnil // which keeps the config
	}
	return turnListener{listener}, secure
}

type turnListener struct{ net.Listener }

func (l turnListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &turnConn{Conn: conn}
	c.open, c.closed = context.WithCancel(context.Background())
	return c, nil
}

type turnConn struct {
	net.Conn
	// open ends at Close, which a handshake's own context does not.
	open   context.Context
	closed context.CancelFunc
	end    atomic.Pointer[func()]
}

// NetConn is for web.ConnContext.
func (c *turnConn) NetConn() net.Conn { return c.Conn }

func (c *turnConn) endTurn() {
	if end := c.end.Swap(nil); end != nil {
		queue.AfterPendingReads(*end)
	}
}

func (c *turnConn) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

func (c *turnConn) Close() error {
	c.closed()
	c.endTurn()
	return c.Conn.Close()
}
