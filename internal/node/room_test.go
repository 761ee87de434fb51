package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/identity"
)

func TestANodeFitsItsLimitsOrSaysWhatItNeeds(t *testing.T) {
	small := room{Memory: 768 << 20, Files: leastFiles}
	require.NoError(t, small.check(identity.Coordinator))
	require.Less(t, small.heap(identity.Coordinator)+small.workerHeap(), small.Memory*9/10)
	require.Less(t, small.heap(identity.Ledger), small.Memory*9/10)
	require.Greater(t, small.Files-small.connections()-small.streams()-small.opsConnections(), int64(400))
	require.EqualValues(t, maxConnections, room{Files: 524288}.connections())

	require.ErrorContains(t, room{Memory: small.Memory, Files: 256}.check(identity.Ledger), "at least 1024")
	require.ErrorContains(t, room{Memory: 100 << 20, Files: small.Files}.check(identity.Coordinator), "at least 256")
}

func TestAStreamCountsUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newConnectionLimit(4, 2)
		open := func(from string) (conn *fakeConn, end func()) {
			conn = &fakeConn{from: from}
			ended := make(chan struct{})
			stream := limit.endingStreams(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				limit.note(conn, http.StateHijacked)
				select {
				case <-ended:
				case <-t.Context().Done():
				}
			}))
			limit.note(conn, http.StateNew)
			go stream.ServeHTTP(nil, httptest.NewRequestWithContext(withConn(t.Context(), conn), http.MethodGet, "/", nil))
			synctest.Wait()
			return conn, func() { close(ended); synctest.Wait() }
		}
		first, _ := open("192.0.2.1")
		for range 5 {
			_, end := open("192.0.2.1")
			end()
		}
		require.False(t, first.closed, "streams that have ended leave their room")
		second, _ := open("192.0.2.1")
		other, _ := open("192.0.2.2")
		require.Equal(t, []bool{true, false, false}, []bool{first.closed, second.closed, other.closed})
	})
}
