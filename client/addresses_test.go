package client

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDialsTakeTheAddressesOfThePreferredVersionInTurn(t *testing.T) {
	a, b, six := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("2001:db8::1")
	assert.Equal(t, []netip.Addr{a, b, six}, inTurn([]netip.Addr{b, six, a}, 0))
	assert.Equal(t, []netip.Addr{b, a, six}, inTurn([]netip.Addr{a, b, six}, 1))
}
