package node

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

// Their handshakes take three times as long as one may. Each client tries again until it is connected.
func TestACrowdOfClientsConnectsThoughItsHandshakesOutlastTheirTimeout(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		const clients, each = 60, 3 * headerTimeout / 60
		id := identitytest.New(t).Issue(identity.Coordinator, "c1")
		secure := id.PublicTLS()
		secure.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(each)
			return nil, nil //nolint:nilnil // which keeps the config
		}
		listener, err := sockets.Default.Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listener, secure = inTurns(listener, secure, 1)
		server := &http.Server{TLSConfig: secure, ReadHeaderTimeout: headerTimeout, ErrorLog: log.New(io.Discard, "", 0)}
		go func() { _ = server.ServeTLS(listener, "", "") }()
		defer server.Close()

		connects := func() bool {
			conn, err := sockets.Default.Dial(t.Context(), netip.Addr{}, "tcp", listener.Addr().String())
			if err != nil {
				return false
			}
			defer conn.Close()
			return tls.Client(conn, &tls.Config{InsecureSkipVerify: true}).Handshake() == nil
		}
		var connected atomic.Int32
		var crowd sync.WaitGroup
		end := time.Now().Add(2 * clients * each)
		for range clients {
			crowd.Go(func() {
				for ; time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					if connects() {
						connected.Add(1)
						return
					}
				}
			})
		}
		crowd.Wait()
		require.EqualValues(t, clients, connected.Load())
	})
}
