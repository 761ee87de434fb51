package client

import (
	"context"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// heldListener gives its server only the connections that a test passes on.
type heldListener struct {
	net.Listener
	passed chan net.Conn
}

func (l heldListener) Accept() (net.Conn, error) {
	if conn, open := <-l.passed; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// greeted is a connection whose first byte has been read.
type greeted struct {
	net.Conn
	first []byte
}

func (c *greeted) Read(p []byte) (int, error) {
	if n := copy(p, c.first); n > 0 {
		c.first = nil
		return n, nil
	}
	return c.Conn.Read(p)
}

func TestOneAbandonedHandshakeServesALaterCallAndTheRestAreClosed(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, "{}")
	}))
	held := heldListener{server.Listener, make(chan net.Conn)}
	server.Listener = held
	server.StartTLS()
	defer server.Close()
	defer close(held.passed)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	pings, err := newTransport(Config{RootCAs: roots})
	require.NoError(t, err)
	defer pings.closeIdle()
	ping := request{method: http.MethodGet, url: server.URL, timeout: time.Minute, connected: func() {}}

	abandon := func() net.Conn {
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		failed := make(chan error, 1)
		go func() { failed <- pings.do(ctx, ping) }()
		accepted, err := held.Listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = accepted.Close() })
		conn := &greeted{accepted, make([]byte, 1)}
		_, err = accepted.Read(conn.first)
		require.NoError(t, err)
		giveUp()
		require.ErrorIs(t, <-failed, context.Canceled)
		return conn
	}
	kept := abandon()
	for range 3 {
		conn := abandon()
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(connectTimeout/2)))
		_, err := io.ReadAll(conn)
		require.NoError(t, err, "the client should have closed it")
	}
	held.passed <- kept
	require.NoError(t, pings.do(t.Context(), ping))
}
