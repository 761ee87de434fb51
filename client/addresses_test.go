package client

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
		ctx, cancel := context.WithTimeout(t.Context(), connectTimeout)
		defer cancel()
		_, err := dialAny(ctx, []netip.Addr{silent, refusing, silent, well}, dial)
		require.NoError(t, err)
		assert.Equal(t, 2*nextAddressAfter, time.Since(began))
		_, err = dialAny(ctx, []netip.Addr{refusing, silent}, dial)
		require.ErrorIs(t, err, refused)
	})
}

func TestDialsTakeTheAddressesOfThePreferredVersionInTurn(t *testing.T) {
	a, b, six := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("2001:db8::1")
	assert.Equal(t, []netip.Addr{a, b, six}, inTurn([]netip.Addr{b, six, a}, 0))
	assert.Equal(t, []netip.Addr{b, a, six}, inTurn([]netip.Addr{a, b, six}, 1))
}
