//go:build known

package node

import (
	"crypto/tls"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

// piped accepts the connections that it is given.
type piped struct {
	net.Listener
	conns chan net.Conn
}

func (p piped) Accept() (net.Conn, error) { return <-p.conns, nil }

type pipeFrom struct {
	net.Conn
	ip net.IP
}

func (p pipeFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: p.ip, Port: 1} }

func TestKnownHellosFromManyAddressesHoldUpAnotherNetworks(t *testing.T) {
	const flood = 200
	computed, begin, door := make(chan string, flood+1), make(chan struct{}), piped{conns: make(chan net.Conn, 1)}
	listener, secure := inTurns(door, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		<-begin
		computed <- hello.ServerName
		return nil, net.ErrClosed
	}}, 1)
	var handshakes sync.WaitGroup
	hello := func(name string, from net.IP) {
		near, far := net.Pipe()
		door.conns <- pipeFrom{near, from}
		conn, err := listener.Accept()
		require.NoError(t, err)
		handshakes.Go(func() { _ = tls.Client(far, &tls.Config{ServerName: name}).Handshake() })
		handshakes.Go(func() { _, _ = tls.Server(conn, secure).Handshake(), conn.Close() })
	}
	for i := range flood {
		hello("flood", net.IPv4(192, 0, 2, byte(i)))
	}
	time.Sleep(time.Second) // for their hellos to be read
	hello("honest", net.IPv4(198, 51, 100, 1))
	time.Sleep(100 * time.Millisecond)
	close(begin)
	handshakes.Wait()
	require.Len(t, computed, flood+1)
	ahead := 0
	for <-computed != "honest" {
		ahead++
	}
	knowntest.Fails(t, "handshakes-from-many-addresses", func(t require.TestingT) { require.Less(t, ahead, flood/20) })
}
