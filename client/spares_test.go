package client_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHungHandshakeHoldsUpNoPlainRequest(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, "{}")
	}))
	server.Listener = &losingFirst{Listener: server.Listener}
	server.StartTLS()
	t.Cleanup(server.Close)
	// The first handshake would be given up only after 30 s.
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	_, err := onlyClientOf(t, server).ServiceTime(ctx)
	require.NoError(t, err)
}
