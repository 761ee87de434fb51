package client

import (
	"context"
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each write to a pipe is read alone, as each write to a socket leaves alone.
func TestAPostQuantumHelloLeavesInSmallPieces(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	go func() { _ = tls.Client(smallHellos{near}, &tls.Config{ServerName: "c1.example.com"}).Handshake() }()
	arrived := &largestRead{Conn: far}
	var offered []tls.CurveID
	_ = tls.Server(arrived, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offered = hello.SupportedCurves
		return nil, far.Close()
	}}).Handshake()
	require.Contains(t, offered, tls.X25519MLKEM768)
	assert.Less(t, arrived.largest, 1100)
}

func TestEveryConnectionSendsItsHelloInPieces(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := new(transport).dial(context.WithValue(t.Context(), callKey{}, t.Context()), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	assert.IsType(t, smallHellos{}, conn)
}

type largestRead struct {
	net.Conn
	rest    []byte
	largest int
}

func (l *largestRead) Read(b []byte) (int, error) {
	if len(l.rest) == 0 {
		whole := make([]byte, 1<<16)
		n, err := l.Conn.Read(whole)
		if err != nil {
			return 0, err
		}
		l.rest, l.largest = whole[:n], max(l.largest, n)
	}
	n := copy(b, l.rest)
	l.rest = l.rest[n:]
	return n, nil
}
