package node_test

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/node"
)

func TestAStoppingCoordinatorServesUntilItsLoadBalancerHasNoticed(t *testing.T) {
	t.Parallel()
	c := start(t, 1, 1, 4)
	ops := c.host() + ":17409"
	c.stop("c1")
	c.runWith("c1", node.Config{Credentials: c.Credentials("c1"), ListenOps: ops})
	c.awaitHealth()
	balancer := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.Roots}}}
	get := func(url string) (status int, closing bool) {
		request, err := http.NewRequestWithContext(context.Background(), http.MethodGet, url, nil)
		require.NoError(t, err)
		response, err := balancer.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode, response.Close
	}

	var stopping sync.WaitGroup
	defer stopping.Wait()
	for polls, failed := 0, 0; failed < 3; polls++ {
		// The first three polls set the notice. The later ones come sooner, which leaves a busy machine time for their handshakes.
		if time.Sleep(300 * time.Millisecond); polls <= 2 {
			time.Sleep(700 * time.Millisecond)
		}
		if status, _ := get("http://" + ops + "/readyz"); status != http.StatusOK && polls > 2 {
			failed++
		}
		status, closing := get(c.URLs[0] + "/v1/openapi.yaml")
		require.Equal(t, http.StatusOK, status)
		if failed > 0 {
			assert.True(t, closing)
			status, _ = get(c.URLs[0] + "/v1/ready")
			assert.Equal(t, http.StatusServiceUnavailable, status)
		}
		if polls == 2 {
			stopping.Go(func() { c.stop("c1") })
		}
	}
}
