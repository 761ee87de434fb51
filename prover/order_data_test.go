package prover

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

func TestAProofOfDataDoesNotFallBackToWebSockets(t *testing.T) {
	routes := func(webSocket string) int {
		challenge := &api.Challenge{Data: "data", Verifiers: slices.Repeat([]api.Target{{WebSocket: webSocket}}, api.MinVerifiers)}
		first, last := Prover{}.order(challenge, nil, make([][]netip.AddrPort, 1))
		return len(first) + len(last)
	}
	require.Equal(t, 1, routes(""))
	require.Equal(t, 1, routes("wss://verifier.test"))
}

func TestUDPThatHasWorkedIsExpectedUntilItHasFailedForAWhile(t *testing.T) {
	var e experience
	now := time.Unix(1, 0)
	require.False(t, e.expectsUDP(now), "it has never worked")
	for range 2 {
		e.noteUDP()
		now = now.Add(time.Hour)
		require.True(t, e.expectsUDP(now))
		require.True(t, e.expectsUDP(now.Add(proxyAfter-1)))
		require.False(t, e.expectsUDP(now.Add(proxyAfter)))
	}
}
