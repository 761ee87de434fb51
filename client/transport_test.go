package client

import (
	"context"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

func clientOf(t *testing.T, handler http.HandlerFunc) *Client {
	t.Helper()
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	config := Config{URLs: []string{server.URL}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(server.Certificate())
	c, err := New(config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestAnAnswerIsWaitedForOnlyWhileItKeepsComing(t *testing.T) {
	t.Parallel()
	const timeout, parts = 2 * time.Second, 30
	c := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		for range parts {
			_, _ = w.Write([]byte{0})
			_ = http.NewResponseController(w).Flush()
			time.Sleep(timeout / 20)
			if r.URL.Path == "/stalls" {
				<-r.Context().Done()
				return
			}
		}
	})
	var got []byte
	require.NoError(t, c.call(t.Context(), timeout, http.MethodGet, "/slow", nil, &got))
	assert.Len(t, got, parts)
	assert.ErrorIs(t, c.call(t.Context(), timeout, http.MethodGet, "/stalls", nil, &got), context.DeadlineExceeded)
}

func TestAnAnswerThatEndsAfterItsCallIsNotTakenForWhole(t *testing.T) {
	call, hangUp := context.WithCancelCause(t.Context())
	_, err := io.ReadAll(arriving{http.NoBody, call, func() { hangUp(context.DeadlineExceeded) }})
	assert.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestProofsAreAskedForInURLsThatAProxyTakes(t *testing.T) {
	c := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		assert.Less(t, len(r.RequestURI), 8000)
		_ = json.MarshalWrite(w, make([]api.Inclusion, len(r.URL.Query()["seq"])))
	})
	seqs := make([]uint64, 2*api.MaxInclusions)
	for i := range seqs {
		seqs[i] = 1<<52 + uint64(i)
	}
	proofs, err := c.Inclusions(t.Context(), 1, seqs)
	require.NoError(t, err)
	assert.Len(t, proofs, len(seqs))
}

func TestALongBodyHasTimeToArrive(t *testing.T) {
	const timeout = 100 * time.Millisecond
	c := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(10 * timeout)
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = w.Write([]byte("{}"))
	})
	require.NoError(t, c.call(t.Context(), timeout, http.MethodPost, "/v1/fleet/csv", make([]byte, 1<<20), nil))
}

func TestNoRedirectIsFollowed(t *testing.T) {
	for _, status := range []int{http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther, http.StatusTemporaryRedirect, http.StatusPermanentRedirect} {
		plain := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Error("followed to", r.URL) }))
		t.Cleanup(plain.Close)
		c := clientOf(t, func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, plain.URL+r.URL.Path, status) })
		assert.ErrorContains(t, c.Do(t.Context(), http.MethodPut, "/v1/regions/a", []byte("{}"), nil), "moved to "+plain.URL)
		_, err := c.SubmitOnce(t.Context(), api.Submission{}) // It tries a stream first.
		assert.ErrorContains(t, err, "moved to "+plain.URL)
	}
}
