package client_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/protocol/calls"
)

// A cluster is stand-ins for coordinators, which are known by their numbers.
type cluster struct {
	t     *testing.T
	roots *x509.CertPool
	made  atomic.Int64

	mu      sync.Mutex
	urls    []string
	unready map[int]bool
	frozen  bool // coordinator 0
	resets  int  // A stream that is older than the latest ends at its next message.
}

func (c *cluster) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *cluster) serve(handler http.HandlerFunc, certificates ...tls.Certificate) string {
	listener, err := sockets.Default.Listen(c.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	server := &httptest.Server{
		Listener: listener, TLS: &tls.Config{Certificates: certificates}, Config: &http.Server{Handler: handler, ErrorLog: log.New(io.Discard, "", 0)},
	}
	server.StartTLS()
	c.t.Cleanup(server.Close)
	if certificates == nil {
		c.roots.AddCert(server.Certificate())
	}
	return server.URL
}

// coordinator gives answers whose token begins with its number.
func (c *cluster) coordinator(n int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/coordinators" {
			c.change(func() { _ = json.MarshalWrite(w, api.Coordinators{URLs: c.urls}) })
		}
		if r.URL.Path != calls.Path {
			return
		}
		var resetsBefore, resets int
		c.change(func() { resetsBefore = c.resets })
		conn, err := websocket.Accept(w, r, nil)
		for err == nil {
			var message, answers []byte
			_, message, err = conn.Read(r.Context())
			if c.change(func() { resets = c.resets }); resets != resetsBefore {
				_ = conn.CloseNow()
				return
			}
			for line := range bytes.Lines(message) {
				_, id, _, _ := calls.Parse(line)
				c.change(func() {
					if c.frozen && n == 0 {
						return
					}
					if c.unready[n] {
						answers = calls.Append(answers, calls.Problem, id, []byte(`{"code":"unavailable"}`))
					} else {
						answers = calls.Append(answers, calls.OK, id, fmt.Appendf(nil, `{"token":"%d %d"}`, n, c.made.Add(1)))
					}
				})
			}
			if answers != nil {
				_ = conn.Write(r.Context(), websocket.MessageText, answers)
			}
		}
	}
}

func (c *cluster) add(n int) string {
	url := c.serve(c.coordinator(n))
	c.change(func() { c.urls = append(c.urls, url) })
	return url
}

func (c *cluster) client(urls ...string) *client.Client {
	service, err := client.New(client.Config{URLs: urls, APIKey: "secret", RootCAs: c.roots})
	require.NoError(c.t, err)
	c.t.Cleanup(service.Close)
	return service
}

// check makes 20 checks a second, none of which may fail. It returns each coordinator's share of the asks, and how many
// checks were submitted to another.
func (c *cluster) check(service *client.Client, seconds int) (shares [4]float64, strayed int) {
	for i := range 20 * seconds {
		challenge, err := service.Challenge(c.t.Context(), api.Ask{Region: fmt.Sprint("R", i%20)})
		require.NoError(c.t, err)
		verdict, err := service.SubmitOnce(c.t.Context(), api.Submission{Token: challenge.Token})
		require.NoError(c.t, err)
		if shares[challenge.Token[0]-'0'] += 1 / float64(20*seconds); verdict.Token[0] != challenge.Token[0] {
			strayed++
		}
		time.Sleep(50 * time.Millisecond)
	}
	return shares, strayed
}

func inCluster(t *testing.T, test func(*testing.T, *cluster)) {
	t.Helper()
	simtest.Test(t, func(t *testing.T) {
		t.Helper()
		test(t, &cluster{t: t, roots: x509.NewCertPool(), unready: map[int]bool{}})
	})
}

func TestNewCoordinatorsGetTheirShareAndKeepTheirSubmissions(t *testing.T) {
	inCluster(t, func(t *testing.T, c *cluster) {
		t.Helper()
		service, pinned := c.client(c.add(0), c.add(1)), c.client(c.urls[0])
		c.check(service, 5)
		c.add(2)
		c.add(3)
		c.check(service, 15)
		shares, strayed := c.check(service, 20)
		assert.Zero(t, strayed)
		for _, share := range shares {
			assert.Less(t, share, 1.5/4, shares)
		}
		shares, _ = c.check(pinned, 10)
		assert.InDelta(t, 1, shares[0], 1e-9, "a client with one URL uses no other")
	})
}

func TestAListedAddressOfAnotherAuthorityGetsNothing(t *testing.T) {
	inCluster(t, func(t *testing.T, c *cluster) {
		t.Helper()
		public, private, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{IPAddresses: []net.IP{{127, 0, 0, 1}}, NotAfter: time.Now().Add(time.Hour)}
		own, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
		require.NoError(t, err)
		service := c.client(c.add(0), c.add(1))
		c.urls = append(c.urls, c.serve(func(_ http.ResponseWriter, r *http.Request) {
			t.Errorf("it got %s, with the key %q", r.URL, r.Header.Get("Authorization"))
		}, tls.Certificate{Certificate: [][]byte{own}, PrivateKey: private}))
		c.add(2)
		shares, _ := c.check(service, 15)
		assert.Positive(t, shares[2], "the list was read")
	})
}

func TestStreamsBehindOneURLMoveToCoordinatorsThatAreReady(t *testing.T) {
	inCluster(t, func(t *testing.T, c *cluster) {
		t.Helper()
		var running, turn atomic.Int32
		running.Store(1)
		service := c.client(c.serve(func(w http.ResponseWriter, r *http.Request) {
			n := int32(0)
			if r.URL.Path == calls.Path {
				n = turn.Add(1) % running.Load()
			}
			c.coordinator(int(n))(w, r)
		}))
		c.urls = []string{"https://c0.test", "https://c1.test", "https://c2.test", "https://c3.test"}
		c.check(service, 5)

		c.change(func() { c.unready = map[int]bool{1: true, 2: true, 3: true} })
		running.Store(4)
		shares, _ := c.check(service, 35)
		assert.InDelta(t, 1, shares[0], 1e-9)

		c.change(func() { clear(c.unready) })
		c.check(service, 31)
		shares, _ = c.check(service, 40)
		assert.InDeltaSlice(t, []float64{0.25, 0.25, 0.25, 0.25}, shares[:], 0.1)
	})
}

func TestNoCallFailsWhenAllStreamsAreToOneCoordinatorThatFreezes(t *testing.T) {
	inCluster(t, func(t *testing.T, c *cluster) {
		t.Helper()
		var next atomic.Int32
		service := c.client(c.serve(func(w http.ResponseWriter, r *http.Request) { c.coordinator(int(next.Load()))(w, r) }))
		c.urls = []string{"https://c0.test", "https://c1.test", "https://c2.test", "https://c3.test"}
		c.check(service, 3)
		c.change(func() { c.frozen = true })
		next.Store(1)
		var asks sync.WaitGroup
		for range 10 {
			asks.Go(func() {
				_, err := service.Challenge(t.Context(), api.Ask{})
				assert.NoError(t, err)
			})
			time.Sleep(300 * time.Millisecond)
		}
		asks.Wait()
	})
}

func TestNoCallFailsWhenANATResetsEachStreamAtItsNextUse(t *testing.T) {
	inCluster(t, func(t *testing.T, c *cluster) {
		t.Helper()
		service := c.client(c.serve(c.coordinator(0)))
		c.urls = []string{"https://c0.test", "https://c1.test", "https://c2.test", "https://c3.test"}
		for range 3 {
			c.check(service, 35)
			c.change(func() { c.resets++ })
		}
		c.check(service, 1)
	})
}
