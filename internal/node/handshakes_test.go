package node

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// mute sends a hello, and never reads the answer.
type mute struct {
	net.Conn
	until <-chan struct{}
}

func (m mute) Read([]byte) (int, error) {
	<-m.until
	return 0, net.ErrClosed
}

func TestHandshakesComputeInTurnsThatNoPeerCanHold(t *testing.T) {
	const peers = 8
	var computing, overlaps, begun atomic.Int32
	server := httptest.NewUnstartedServer(nil)
	server.Listener, server.TLS = inTurns(server.Listener, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if computing.Add(1) > 1 {
			overlaps.Add(1)
		}
		time.Sleep(10 * time.Millisecond)
		computing.Add(-1)
		begun.Add(1)
		return nil, nil //nolint:nilnil // which keeps the config
	}}, 1)
	server.StartTLS()
	defer func() { _ = server.Listener.Close() }()

	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for range peers {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		defer func() { _ = conn.Close() }()
		clients.Go(func() {
			_ = tls.Client(mute{conn, t.Context().Done()}, &tls.Config{ServerName: "example.com"}).Handshake()
		})
	}
	require.Eventually(t, func() bool { return begun.Load() == peers }, 10*time.Second, time.Millisecond)
	assert.Zero(t, overlaps.Load())
}

func TestAClosedConnectionStopsWaitingForItsTurn(t *testing.T) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = tcp.Close() }()
	computing := make(chan struct{}, 2)
	listener, secure := inTurns(tcp, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		computing <- struct{}{}
		<-t.Context().Done()
		return nil, net.ErrClosed
	}}, 1)
	var ended atomic.Int32
	begin := func() net.Conn {
		peer, err := net.Dial("tcp", tcp.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = peer.Close() })
		conn, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		go func() { _ = tls.Client(peer, &tls.Config{ServerName: "example.com"}).Handshake() }()
		go func() {
			_ = tls.Server(conn, secure).Handshake()
			ended.Add(1)
		}()
		return conn
	}
	begin()
	<-computing
	waiting := begin()
	time.Sleep(100 * time.Millisecond) // for its hello to be read
	require.NoError(t, waiting.Close())
	require.Eventually(t, func() bool { return ended.Load() == 1 }, 10*time.Second, time.Millisecond)
}
