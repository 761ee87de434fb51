//go:build known

package node_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/node"
)

func TestKnownTenantsNamesNeedAKeyToBeRead(t *testing.T) {
	t.Parallel()
	c := start(t, 1, 1, 4)
	ops := c.host() + ":19400"
	c.stop("c1")
	c.runWith("c1", node.Config{Credentials: c.Credentials("c1"), Data: c.data("c1"), ListenOps: ops})
	c.awaitHealth()
	c.confirm()
	response, err := http.Get("http://" + ops + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	named := strings.Contains(string(text), `tenant="`+tenant+`"`)
	knowntest.Fails(t, "read-without-a-key", func(t require.TestingT) { require.False(t, named, "the metrics name a tenant") })
}
