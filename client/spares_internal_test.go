package client

import (
	"context"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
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
	spares.openSpares(waiting, server.URL, new(opening), 0)
	require.Error(t, waiting.Err(), "no spare arrived")
	require.GreaterOrEqual(t, <-lasted, redialEvery+spareTimeout)
}

func TestAHandshakeThatHasBeenAnsweredGetsNoSpares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spares, err := newTransport(Config{})
		require.NoError(t, err)
		spares.current.DialContext = func(context.Context, string, string) (net.Conn, error) {
			t.Error("a spare was opened")
			return nil, net.ErrClosed
		}
		opens := new(opening)
		near, far := net.Pipe()
		go func() { _, _ = far.Write([]byte{0}) }()
		_, err = heeded{near, &opens.heard}.Read(make([]byte, 1))
		require.NoError(t, err)
		spares.openSpares(t.Context(), "https://127.0.0.1", opens, 0)
	})
}
