package node

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAddressesAlternateAtHandshakes(t *testing.T) {
	const flood = 100
	var arrived, begun, begunBeforeOthers atomic.Int32
	othersPlace := make(chan int32, 3)
	server := httptest.NewUnstartedServer(nil)
	server.Listener, server.TLS = inTurns(server.Listener, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if place := begun.Add(1); hello.ServerName == "other.example" {
			othersPlace <- place
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-t.Context().Done():
		}
		return nil, nil //nolint:nilnil // which keeps the config
	}}, 1)
	takeTurn := server.TLS.GetConfigForClient
	server.TLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if arrived.Add(1) > flood {
			begunBeforeOthers.Store(begun.Load())
		}
		return takeTurn(hello)
	}
	server.StartTLS()
	defer func() { _ = server.Listener.Close() }()

	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	greet := func(from byte, name string) {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, from)}}).Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		clients.Go(func() { _ = tls.Client(mute{conn, t.Context().Done()}, &tls.Config{ServerName: name}).Handshake() })
	}
	for range flood {
		greet(1, "flood.example")
	}
	require.Eventually(t, func() bool { return arrived.Load() == flood }, time.Minute, time.Millisecond)
	for i := range byte(cap(othersPlace)) { // One may share the flood's hash.
		greet(2+i, "other.example")
	}
	select {
	case place := <-othersPlace:
		// Behind the whole flood it would be about 50: the rest of the flood would have given up by then.
		require.Less(t, place-begunBeforeOthers.Load(), int32(10))
	case <-time.After(2 * headerTimeout):
		require.Fail(t, "no other address got a turn")
	}
}
