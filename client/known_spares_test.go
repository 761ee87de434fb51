//go:build known

package client_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
)

// With one of two coordinators frozen, a balancer passes it a handshake and both of its spares one time in eight.
func TestKnownHungHandshakesOutlastAShortSlot(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, "{}")
	}))
	for range 3 {
		server.Listener = &losingFirst{Listener: server.Listener}
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	began := time.Now()
	_, err := onlyClientOf(t, server).ServiceTime(ctx)
	require.NoError(t, err)
	took, leftAfterItsMoment := time.Since(began), api.SlotLength(10*time.Second)/2
	knowntest.Fails(t, "one-hung-handshake-stops-client", func(t require.TestingT) { require.Less(t, took, leftAfterItsMoment) })
}
