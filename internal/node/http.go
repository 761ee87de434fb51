package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/internal/base/cpu"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/coordinator/web"
)

const (
	// maxConnections bounds a server's memory.
	maxConnections = 16384
	// These bound one HTTP/2 connection's frames and open requests.
	maxFrameBytes, maxRequests = 16 << 10, 250

	maxHeaderBytes = 16 << 10
	headerTimeout  = 10 * time.Second
	// exchangeTimeout leaves room for a region's upload and for the longest wait on the audit log.
	exchangeTimeout = 2 * time.Minute
	// idleTimeout outlasts the client's, so it is the client that closes an idle connection and
	// no request is sent into a closing one.
	idleTimeout = 2 * time.Minute

	// rereadEvery is how often the operator's certificate files are read again.
	rereadEvery = 10 * time.Second
)

// http2 gives a connection a flow-control window that its requests cannot use up. Behind a proxy they are of many
// tenants, and an upload that waits for its turn is left unread.
var http2 = &http.HTTP2Config{
	MaxReadFrameSize: maxFrameBytes, MaxConcurrentStreams: maxRequests,
	MaxReceiveBufferPerStream: web.MaxUnreadBytes, MaxReceiveBufferPerConnection: maxRequests * web.MaxUnreadBytes,
}

// serveHTTP serves handler on addr until the server is closed. A nil secure means plain text.
func (n *node) serveHTTP(ctx context.Context, addr string, secure *tls.Config, limit *connectionLimit, handler http.Handler) (*http.Server, error) {
	listener, err := sockets.Default.Listen(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	if listener = (web.Listener{Listener: listener}); secure != nil {
		listener, secure = inTurns(listener, secure, max(1, cpu.Cores()/2))
	}
	server := &http.Server{
		ConnContext: withConn, HTTP2: http2,
		Handler: limit.endingStreams(handler), TLSConfig: secure, MaxHeaderBytes: maxHeaderBytes, ConnState: limit.note,
		ReadHeaderTimeout: headerTimeout, ReadTimeout: exchangeTimeout, WriteTimeout: exchangeTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(&sparing{Handler: n.Log.Handler(), limit: rate.NewLimiter(1, 10)}, slog.LevelWarn),
	}
	go func() {
		var err error
		if secure == nil {
			err = server.Serve(listener)
		} else {
			err = server.ServeTLS(listener, "", "")
		}
		if !errors.Is(err, http.ErrServerClosed) {
			n.Log.Error("no longer serving", "listen", addr, "error", err)
		}
	}()
	return server, nil
}

// sparing drops log lines over a rate. Anyone can cause one with a failed handshake.
type sparing struct {
	slog.Handler
	limit *rate.Limiter
}

func (s *sparing) Enabled(ctx context.Context, level slog.Level) bool {
	return s.Handler.Enabled(ctx, level) && s.limit.Allow()
}

// publicTLS is what clients from outside the cluster are shown. The operator's files are read
// again from time to time, so that renewing them needs no restart.
func (n *node) publicTLS() (*tls.Config, error) {
	config := n.id.PublicTLS()
	if n.TLSCert == "" && n.TLSKey == "" {
		return config, nil
	}
	var current atomic.Pointer[tls.Certificate]
	read := func() error {
		pair, err := tls.LoadX509KeyPair(n.TLSCert, n.TLSKey)
		if err != nil {
			return fmt.Errorf("read the public certificate: %w", err)
		}
		current.Store(&pair)
		return nil
	}
	reread := rate.Sometimes{Interval: rereadEvery}
	shown := func() *tls.Certificate {
		reread.Do(func() {
			if err := read(); err != nil {
				n.Log.Warn("keeping the last public certificate", "error", err)
			}
		})
		return current.Load()
	}
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return shown(), nil }
	if err := read(); err != nil {
		return nil, err
	}
	if n.public.Swap(&shown) == nil { // A verifier comes here again with each new report key.
		n.watchPublicCertificate()
	}
	return config, nil
}

// publicProblem says why clients refuse the operator's certificate, if there is one and they do.
func (n *node) publicProblem() error {
	shown := n.public.Load()
	if shown == nil {
		return nil
	}
	if cert, now := (*shown)().Leaf, time.Now(); now.After(cert.NotAfter) || now.Before(cert.NotBefore) {
		return fmt.Errorf("clients refuse its --tls-cert, which runs from %s to %s", cert.NotBefore.Format(time.RFC3339), cert.NotAfter.Format(time.RFC3339))
	}
	return nil
}
