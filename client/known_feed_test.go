//go:build known

package client

import (
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
)

// cutOffOnArrival is two coordinators, of which the first to be sent a read is cut off for good.
type cutOffOnArrival struct{ host *atomic.Value }

func (c cutOffOnArrival) RoundTrip(r *http.Request) (*http.Response, error) {
	httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{Reused: true})
	if r.URL.Path == "/v1/feed" {
		c.host.CompareAndSwap(nil, r.URL.Host)
	}
	answer, err := pings(func(host string) bool { return host != c.host.Load() }).RoundTrip(r)
	if err == nil {
		answer.Header.Set("Content-Type", "application/json")
		answer.Body = io.NopCloser(strings.NewReader("{}"))
	}
	return answer, err
}

func TestKnownAFeedsReaderWaitsOutACoordinatorThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		took := func(read func(*Client) error) time.Duration {
			network := &transport{current: new(http.Transport)}
			network.current.RegisterProtocol("test", cutOffOnArrival{new(atomic.Value)})
			c := &Client{transport: network, header: http.Header{}, coordinators: &failover{pool: newPool([]string{"test://a", "test://b"}, false), ping: network}}
			defer time.Sleep(time.Second) // for the watch to end
			defer c.coordinators.close()
			began := time.Now()
			require.NoError(t, read(c))
			return time.Since(began)
		}
		require.Less(t, took(func(c *Client) error {
			return c.send(t.Context(), true, request{method: http.MethodGet, url: "/v1/feed", timeout: callTimeout})
		}), 2*time.Second, "a call that counts as safe to repeat leaves at once")
		waited := took(func(c *Client) error {
			_, err := c.Feed(t.Context(), api.FeedQuery{})
			return err
		})
		knowntest.Fails(t, "reader-waits-out-a-cut", func(t require.TestingT) { require.Less(t, waited, 2*time.Second) })
	})
}
