package identity

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestANodeWhoseClockIsYearsBehindStillMeetsItsPeers(t *testing.T) {
	authority, err := NewAuthority()
	require.NoError(t, err)
	id, err := authority.NewIdentity(Ledger, "l1", nil)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) { // Its clock starts in 2000.
		near, far := net.Pipe()
		defer near.Close()
		defer far.Close()
		config := id.mutualTLS([]Role{Ledger}, func(Peer) {})
		config.ServerName = Ledger.serverName()
		served := make(chan error, 1)
		go func() { served <- tls.Server(far, config).Handshake() }()
		require.NoError(t, tls.Client(near, config).Handshake())
		require.NoError(t, <-served)
	})
}
