package sockets

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryAddressOfANameIsTriedNearlyAtOnce(t *testing.T) {
	silent, refusing, well := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")
	refused := errors.New("refused")
	dial := func(ctx context.Context, ip netip.Addr) (net.Conn, error) {
		if ip == well {
			conn, _ := net.Pipe()
			return conn, nil
		}
		if ip == silent {
			<-ctx.Done()
		}
		return nil, refused
	}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := DialAny(ctx, []netip.Addr{silent, refusing, silent, well}, dial)
		require.NoError(t, err)
		assert.Equal(t, 2*nextAddressAfter, time.Since(began))
		_, err = DialAny(ctx, []netip.Addr{refusing, silent}, dial)
		require.ErrorIs(t, err, refused)
	})
}

func TestADialGoesToTheLastAddressOfANameThatIsGone(t *testing.T) {
	listener, err := Default.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	server := &nameServer{has: netip.MustParseAddr("127.0.0.1")}
	names := NewNameCache(server.resolve)
	for _, failure := range []error{nil, &net.DNSError{IsNotFound: true}, &net.DNSError{IsTimeout: true}} {
		server.change(func() { server.failure = failure })
		conn, err := dialTCP(t.Context(), new(net.Dialer), names, "l1.test:"+port)
		require.NoError(t, err, failure)
		require.NoError(t, conn.Close())
	}
	_, err = dialTCP(t.Context(), new(net.Dialer), names, "l2.test:"+port)
	require.ErrorAs(t, err, new(*net.DNSError))
}
