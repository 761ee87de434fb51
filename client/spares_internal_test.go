package client

import (
	"context"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// To cancel a spare closes its connection, which net/http may have just given to the call.
func TestASpareOutlastsTheWaitThatItEnds(t *testing.T) {
	t.Parallel()
	waiting, stopWaiting := context.WithCancel(t.Context())
	defer stopWaiting()
	lasted := make(chan time.Duration, sparesAtOnce*spareRounds)
	began := time.Now()
	server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		stopWaiting()
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
		lasted <- time.Since(began)
	}))
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	spares, err := newTransport(Config{RootCAs: roots})
	require.NoError(t, err)
	defer spares.closeIdle()
	spares.openSpares(waiting, server.URL)
	require.Error(t, waiting.Err(), "no spare arrived")
	require.GreaterOrEqual(t, <-lasted, redialEvery+spareTimeout)
}
