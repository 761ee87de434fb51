package client

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net/http"
	"sync"

	"github.com/coder/websocket"

	"regioncheck/internal/base/proxy"
	"regioncheck/internal/protocol/calls"
)

// recordBytes is the most that TLS sends with one system call.
const recordBytes = 16 << 10

// A socket is a stream's WebSocket. The library alone would make a packet of every 4 KiB of a message.
type socket struct {
	*websocket.Conn
	under corked
}

// corked is an upgraded connection that can gather writes.
type corked struct {
	io.ReadWriteCloser
	upgrader http.RoundTripper

	mu        sync.Mutex // The library answers pings by itself.
	out       *bufio.Writer
	gathering bool
}

func dialSocket(ctx context.Context, transport *http.Transport, base string, header http.Header) (*socket, *http.Response, error) {
	s, upgrading := new(socket), proxy.Client(transport)
	s.under.upgrader, upgrading.Transport = upgrading.Transport, &s.under
	conn, response, err := websocket.Dial(ctx, base+calls.Path, &websocket.DialOptions{
		HTTPClient: upgrading, HTTPHeader: header, Subprotocols: []string{calls.Subprotocol},
	})
	if s.Conn = conn; err == nil {
		conn.SetReadLimit(maxAnswerBytes)
	}
	return s, response, err
}

func (s *socket) send(message []byte) error {
	_ = s.under.gather(true)
	err := s.Write(context.Background(), websocket.MessageText, message)
	return cmp.Or(err, s.under.gather(false))
}

// RoundTrip puts c in place of the connection that an upgrade gives.
func (c *corked) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := c.upgrader.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if conn, upgraded := response.Body.(io.ReadWriteCloser); upgraded {
		c.ReadWriteCloser, c.out, response.Body = conn, bufio.NewWriterSize(conn, recordBytes), c
	}
	return response, nil
}

func (c *corked) gather(on bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gathering = on
	return c.out.Flush()
}

func (c *corked) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gathering {
		return c.out.Write(b)
	}
	return c.ReadWriteCloser.Write(b)
}
