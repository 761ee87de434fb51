//go:build known

package prover

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
)

func TestKnownAProofOfDataFallsBackToWebSockets(t *testing.T) {
	routes := func(webSocket string) int {
		challenge := &api.Challenge{Data: "data", Verifiers: slices.Repeat([]api.Target{{WebSocket: webSocket}}, api.MinVerifiers)}
		first, last := Prover{}.order(challenge, nil, make([][]netip.AddrPort, 1))
		return len(first) + len(last)
	}
	require.Equal(t, 1, routes(""))
	knowntest.Fails(t, "blocked-udp-signed-as-false-data", func(t require.TestingT) { require.Equal(t, 1, routes("wss://verifier.test")) })
}
