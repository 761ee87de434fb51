// Package packets is a prover's connection to one verifier, on any transport.
package packets

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/coder/websocket"

	"regioncheck/internal/base/proxy"
	"regioncheck/internal/protocol/wire"
)

// ErrWrongService means that what answers at a verifier's address is not that verifier.
var ErrWrongService = errors.New("something other than this verifier answers")

// Curves are the key exchanges to offer a verifier. It takes no other, and a post-quantum share would make the TLS hello
// too large for some middleboxes.
var Curves = []tls.CurveID{tls.X25519, tls.CurveP256}

// Conn carries one exchange's packets. A packet that cannot be sent is lost. Close ends a Receive.
type Conn struct {
	Send    func(packet []byte)
	Receive func() ([]byte, error)
	Close   func()
}

// Datagrams returns the Conn of a connected UDP socket.
func Datagrams(conn net.Conn) *Conn {
	return &Conn{
		Send: func(packet []byte) { _, _ = conn.Write(packet) },
		Receive: func() ([]byte, error) {
			packet := make([]byte, wire.MaxReply+1)
			n, err := conn.Read(packet)
			return packet[:n], err
		},
		Close: func() { _ = conn.Close() },
	}
}

// DialWebSocket connects to a wss:// URL, for as long as ctx lasts.
func DialWebSocket(ctx context.Context, url string, by *http.Transport) (*Conn, error) {
	defer by.CloseIdleConnections() // and a dial that ctx has left behind
	//nolint:bodyclose // Dial closes it
	conn, response, err := websocket.Dial(ctx, url, &websocket.DialOptions{HTTPClient: proxy.Client(by), Subprotocols: []string{wire.Subprotocol}})
	if err != nil && response != nil {
		return nil, fmt.Errorf("%w, with %s", ErrWrongService, response.Status)
	} else if err != nil {
		return nil, err
	}
	return &Conn{
		Send: func(packet []byte) { _ = conn.Write(ctx, websocket.MessageBinary, packet) },
		Receive: func() ([]byte, error) {
			_, packet, err := conn.Read(ctx)
			return packet, err
		},
		Close: func() { _ = conn.CloseNow() },
	}, nil
}

// Session is a prover.Session with one verifier.
type Session interface {
	Tick(now time.Duration)
	Receive(now time.Duration, verifier int, packet []byte)
	Deadline() time.Duration
	Done() bool
}

// Drive runs a session that sends on c, until it is done, c fails or ctx ends. The caller must then close c.
func (c *Conn) Drive(ctx context.Context, session Session) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	arrivals := make(chan []byte)
	go func() {
		for ctx.Err() == nil {
			packet, err := c.Receive()
			if err != nil {
				stop(err)
				return
			}
			select {
			case arrivals <- packet:
			case <-ctx.Done():
			}
		}
	}()
	began := time.Now()
	for session.Tick(0); !session.Done(); {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(session.Deadline() - time.Since(began)):
			session.Tick(time.Since(began))
		case packet := <-arrivals:
			session.Receive(time.Since(began), 0, packet)
		}
	}
	return nil
}
