package node

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"regioncheck/internal/base/fair"
	"regioncheck/internal/coordinator/web"
)

// A connectionLimit bounds a server's connections. Beyond it, the address with the most loses its idlest.
// Streams have a pool of their own, in which the oldest goes first: the server cannot see them work, so they would all look idle.
type connectionLimit struct {
	plain, streams *fair.Pool
	holdings       sync.Map // of heldConn, by connection
}

type heldConn struct {
	*fair.Holding
	pool *fair.Pool
}

func newConnectionLimit(plain, streams int64) *connectionLimit {
	return &connectionLimit{plain: fair.NewPool(plain), streams: fair.NewPool(streams)}
}

// note is a server's ConnState.
func (l *connectionLimit) note(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		l.hold(conn, l.plain)
	case http.StateHijacked:
		l.release(conn)
		l.hold(conn, l.streams)
	case http.StateClosed:
		l.release(conn)
	default:
		if held, ok := l.holdings.Load(conn); ok {
			held.(heldConn).Touch()
		}
	}
}

func (l *connectionLimit) hold(conn net.Conn, pool *fair.Pool) {
	raw := conn
	if secure, ok := conn.(*tls.Conn); ok {
		raw = secure.NetConn() // A TLS goodbye would wait for a stalled peer.
	}
	holding := pool.Hold(fair.Source(conn.RemoteAddr().String()), func() { _ = raw.Close() })
	if l.holdings.Store(conn, heldConn{holding, pool}); !holding.Grow(1) {
		_ = raw.Close()
	}
}

func (l *connectionLimit) release(conn net.Conn) {
	if held, ok := l.holdings.LoadAndDelete(conn); ok {
		held.(heldConn).Release()
	}
}

type connKey struct{}

// withConn is a server's ConnContext.
func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(web.ConnContext(ctx, conn), connKey{}, conn)
}

// endingStreams takes a stream to have ended when its handler returns, since the server tells nothing more of it.
func (l *connectionLimit) endingStreams(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			conn, _ := r.Context().Value(connKey{}).(net.Conn)
			if held, ok := l.holdings.Load(conn); ok && held.(heldConn).pool == l.streams {
				l.release(conn)
			}
		}()
		handler.ServeHTTP(w, r)
	})
}
