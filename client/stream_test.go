package client_test

import (
	"bytes"
	"context"
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/protocol/calls"
)

// withFirstStream returns a client of a coordinator whose first stream is served by first, and a count of its streams.
func withFirstStream(t *testing.T, first http.HandlerFunc) (*client.Client, *atomic.Int32) {
	t.Helper()
	streams := new(atomic.Int32)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == calls.Path && streams.Add(1) == 1 {
			first(w, r)
		} else {
			coordinator(saved).ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return onlyClientOf(t, server), streams
}

func onlyClientOf(t *testing.T, server *httptest.Server) *client.Client {
	t.Helper()
	config := client.Config{URLs: []string{server.URL}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(server.Certificate())
	c, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// saying reads a stream, and sends one of the messages for each that it gets.
func saying(messages ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		conn, err := websocket.Accept(w, r, nil)
		for i := 0; err == nil; i++ {
			if _, _, err = conn.Read(r.Context()); i < len(messages) {
				err = conn.Write(r.Context(), websocket.MessageText, []byte(messages[i]))
			}
		}
	}
}

func TestWhereNoStreamPassesCallsGoAsRequests(t *testing.T) {
	c, streams := withFirstStream(t, http.NotFound)
	for _, token := range []string{"a", "b"} {
		verdict, err := c.SubmitOnce(t.Context(), api.Submission{Token: token})
		require.NoError(t, err)
		assert.Equal(t, token, verdict.Subject)
	}
	assert.EqualValues(t, 1, streams.Load())
}

func TestAfterByeOpenCallsFinishAndNewOnesTakeANewStream(t *testing.T) {
	c, streams := withFirstStream(t, saying("news 0 {}\nbye 0 {}\nok 1 {\"subject\":\"old\"}\n"))
	for _, want := range []string{"old", "new"} {
		verdict, err := c.SubmitOnce(t.Context(), api.Submission{Token: "new"})
		require.NoError(t, err)
		assert.Equal(t, want, verdict.Subject)
	}
	assert.EqualValues(t, 2, streams.Load())
}

// A load balancer may have given the first stream to a coordinator that cannot serve.
func TestAStreamWhoseCoordinatorIsNotReadyIsReplaced(t *testing.T) {
	t.Parallel()
	c, _ := withFirstStream(t, func(w http.ResponseWriter, r *http.Request) {
		conn, err := websocket.Accept(w, r, nil)
		for err == nil {
			var message []byte
			_, message, err = conn.Read(r.Context())
			for line := range bytes.Lines(message) {
				_, id, _, _ := calls.Parse(line)
				err = conn.Write(r.Context(), websocket.MessageText, calls.Append(nil, calls.Problem, id, []byte(`{"code":"unavailable"}`)))
			}
		}
	})
	require.Eventually(t, func() bool {
		_, err := c.SubmitOnce(t.Context(), api.Submission{})
		return err == nil
	}, 20*time.Second, 50*time.Millisecond)
}

func TestAStreamThatWasSlowToOpenGetsNoMoreTimeOnceItIsQuick(t *testing.T) {
	t.Parallel()
	const opening, timeout = 4 * time.Second, 3 * time.Second
	pinged := make(chan struct{})
	c, _ := withFirstStream(t, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(opening)
		conn, err := websocket.Accept(w, r, nil)
		for pings := 0; err == nil; {
			var message []byte
			if _, message, err = conn.Read(r.Context()); !bytes.HasPrefix(message, []byte("ping")) {
				continue
			}
			if pings++; pings <= 2 {
				err = conn.Write(r.Context(), websocket.MessageText, bytes.Replace(message, []byte("ping"), []byte("ok"), 1))
			} else if pings == 3 { // The client has read the last answer that it will get.
				close(pinged)
			}
		}
	})
	first := make(chan error)
	go func() {
		_, err := c.SubmitOnce(t.Context(), api.Submission{})
		first <- err
	}()
	<-pinged
	began := time.Now()
	_, err := c.SubmitOnce(t.Context(), api.Submission{})
	require.NoError(t, err)
	assert.Less(t, time.Since(began), opening+timeout)
	<-first
}

func TestADeadStreamIsReplacedThoughNoCallerWaitsLongEnoughToTell(t *testing.T) {
	t.Parallel()
	c, _ := withFirstStream(t, saying())
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, err := c.SubmitOnce(ctx, api.Submission{})
		return err == nil
	}, time.Minute, time.Microsecond)
}

func TestACallWhoseStreamBreaksIsRepeatedOnANewOne(t *testing.T) {
	t.Parallel()
	hangUp := func(w http.ResponseWriter, r *http.Request) {
		if conn, err := websocket.Accept(w, r, nil); err == nil {
			_, _, _ = conn.Read(r.Context())
			_ = conn.CloseNow()
		}
	}
	for _, first := range []http.HandlerFunc{hangUp, saying()} {
		c, streams := withFirstStream(t, first)
		_, err := c.SubmitOnce(t.Context(), api.Submission{})
		require.NoError(t, err)
		assert.EqualValues(t, 2, streams.Load())
	}
}

func TestACallGoesAsARequestIfAProxyFailsTheUpgrade(t *testing.T) {
	for _, status := range []int{http.StatusNotImplemented, http.StatusBadGateway} {
		c, streams := withFirstStream(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
		_, err := c.SubmitOnce(t.Context(), api.Submission{})
		require.NoError(t, err)
		assert.EqualValues(t, 1, streams.Load())
	}
}

func TestAStreamLeavesACoordinatorThatAloneIsOverloaded(t *testing.T) {
	t.Parallel()
	c, _ := withFirstStream(t, coordinator(func(string) result {
		return result{Problem: api.RetryLater(api.CodeOverloaded, time.Second, "another has room")}
	}).serveStream)
	require.Eventually(t, func() bool {
		_, err := c.SubmitOnce(t.Context(), api.Submission{})
		return err == nil
	}, 40*time.Second, 50*time.Millisecond)
}

func TestAStreamWhoseCoordinatorIsReadyButCannotServeIsReplaced(t *testing.T) {
	t.Parallel()
	c, _ := withFirstStream(t, coordinator(func(string) result {
		return result{Problem: api.RetryLater(api.CodeUnavailable, time.Second, "another can")}
	}).serveStream)
	require.Eventually(t, func() bool {
		_, err := c.SubmitOnce(t.Context(), api.Submission{})
		return err == nil
	}, 20*time.Second, 50*time.Millisecond)
}

// losingFirst takes its first connection, and never reads from it.
type losingFirst struct {
	net.Listener
	lost net.Conn
}

func (l *losingFirst) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && l.lost == nil {
		l.lost = conn
		return l.Listener.Accept()
	}
	return conn, err
}

func TestAHungHandshakeHoldsUpNoStream(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(coordinator(saved))
	server.Listener = &losingFirst{Listener: server.Listener}
	server.StartTLS()
	t.Cleanup(server.Close)
	// The first handshake would be given up only after 30 s.
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	_, err := onlyClientOf(t, server).SubmitOnce(ctx, api.Submission{Token: "a"})
	require.NoError(t, err)
}
