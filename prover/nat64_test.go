package prover

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANAT64sPrefixIsLearntWhateverItsLength(t *testing.T) {
	for sample, want := range map[string]string{
		"64:ff9b::c000:aa":         "64:ff9b::c633:6407",
		"2001:db8:1:2:c0:0:ab00:0": "2001:db8:1:2:c6:3364:700:0",
		"2001:db8:1:2c0:0:aa::":    "2001:db8:1:2c6:33:6407::",
		"2001:db8:1:c000:0:aa00::": "2001:db8:1:c633:64:700::",
		"2001:db8:1c0:0:aa::":      "2001:db8:1c6:3364:7::",
		"2001:db8:c000:aa::":       "2001:db8:c633:6407::",
	} {
		translator, ok := nat64Of(netip.MustParseAddr(sample))
		require.True(t, ok, sample)
		require.Equal(t, want, translator.embed([4]byte{198, 51, 100, 7}).String())
	}
	_, ok := nat64Of(netip.MustParseAddr("2001:db8::1"))
	require.False(t, ok)
}
