package verifier

import (
	"net"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A multipath connection keeps its first address while other paths carry its packets.
func TestAStreamHasOnePath(t *testing.T) {
	t.Parallel()
	multipath := func(address string) bool {
		var dialer net.Dialer
		dialer.SetMultipathTCP(true)
		conn, err := dialer.DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		defer conn.Close()
		is, err := conn.(*net.TCPConn).MultipathTCP()
		require.NoError(t, err)
		return is
	}
	ordinary := httptest.NewTLSServer(nil)
	defer ordinary.Close()
	if !multipath(ordinary.Listener.Addr().String()) {
		t.Skip("this kernel has no Multipath TCP")
	}
	v := start(t, Config{WebSocket: "127.0.0.1:0", TLS: ordinary.TLS})
	assert.False(t, multipath(v.WebSocketAddr().String()))
}
