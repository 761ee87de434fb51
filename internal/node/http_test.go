package node

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/coordinator/web"
)

type fakeConn struct {
	net.Conn
	from   string
	closed bool
}

func (c *fakeConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.from), Port: 1} }

func (c *fakeConn) Close() error {
	c.closed = true
	return nil
}

func TestTheAddressWithTheMostConnectionsLosesItsIdlest(t *testing.T) {
	note := newConnectionLimit(4, 1).note
	open := func(from string) *fakeConn {
		conn := &fakeConn{from: from}
		note(conn, http.StateNew)
		return conn
	}
	modest, busy, idle := open("192.0.2.1"), open("2001:db8::1"), open("2001:db8::2")
	note(open("192.0.2.2"), http.StateClosed)
	note(busy, http.StateActive)
	latest, newcomer := open("2001:db8::3"), open("192.0.2.3")
	assert.Equal(t, []bool{false, false, true, false, false}, []bool{modest.closed, busy.closed, idle.closed, latest.closed, newcomer.closed})
}

// countingReader counts the bytes of a body that the client has taken to send.
type countingReader struct {
	io.Reader
	count *atomic.Int64
}

func (r countingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.count.Add(int64(n))
	return n, err
}

func TestUploadsThatAreNotReadHoldUpNoOtherRequestOnTheirConnection(t *testing.T) {
	const uploads = maxRequests - 1
	var connections atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			<-r.Context().Done()
		}
		_, _ = io.Copy(w, r.Body)
	}))
	server.EnableHTTP2, server.Config.HTTP2 = true, http2
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		connections.Add(1)
		return ctx
	}
	server.StartTLS()
	defer server.Close()
	var waiting sync.WaitGroup
	defer waiting.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	do := func(method string, body io.Reader) (answer []byte) {
		request, _ := http.NewRequestWithContext(ctx, method, server.URL, body)
		if response, err := server.Client().Do(request); err == nil {
			defer response.Body.Close()
			answer, _ = io.ReadAll(response.Body)
		}
		return answer
	}
	do(http.MethodGet, nil)
	var sent atomic.Int64
	border := make([]byte, 2*web.MaxUnreadBytes)
	for range uploads {
		waiting.Go(func() { do(http.MethodPut, countingReader{bytes.NewReader(border), &sent}) })
	}
	require.Eventually(t, func() bool { return sent.Load() >= uploads*web.MaxUnreadBytes }, 20*time.Second, time.Millisecond)
	assert.Equal(t, "an ask", string(do(http.MethodPost, strings.NewReader("an ask"))))
	assert.EqualValues(t, 1, connections.Load())
}
