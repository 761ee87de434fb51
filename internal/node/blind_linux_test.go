package node_test

import (
	"context"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/node"
)

// relayHeartbeats restarts c1 behind a relay, which passes on every connection but those from one address, until it is cut.
func (c *cluster) relayHeartbeats(barred string) (cut func()) {
	_, state := c.credentialsOf("c1")
	back := c.host() + ":17401"
	c.stop("c1")
	ctx, cut := context.WithCancel(c.t.Context())
	listener, err := sockets.Default.Listen(ctx, "tcp", state.Spec.NodeAddress)
	require.NoError(c.t, err)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	relay := func(outer net.Conn) {
		defer outer.Close()
		if strings.HasPrefix(outer.RemoteAddr().String(), barred+":") {
			return
		}
		if inner, err := sockets.Default.Dial(ctx, netip.Addr{}, "tcp", back); err == nil {
			context.AfterFunc(ctx, func() { _ = inner.Close() })
			go func() {
				defer inner.Close()
				_, _ = io.Copy(inner, outer)
			}()
			_, _ = io.Copy(outer, inner)
		}
	}
	go func() {
		for outer, err := listener.Accept(); err == nil; outer, err = listener.Accept() {
			go relay(outer)
		}
	}()
	c.runWith("c1", node.Config{Credentials: c.Credentials("c1"), ListenNodes: back})
	return cut
}

func TestACoordinatorThatHearsNoVerifierRemovesNone(t *testing.T) {
	simtest.Test(t, testACoordinatorThatHearsNoVerifierRemovesNone)
}

func testACoordinatorThatHearsNoVerifierRemovesNone(t *testing.T) {
	c := start(t, 1, 1, 5)
	cut := c.relayHeartbeats("")
	c.awaitHealth()
	cut()
	require.Eventually(t, func() bool {
		_, _, stderr := c.command("status", "v1")
		return strings.Contains(stderr, roster.ErrGracePeriod.Error())
	}, patience, tick)
	require.ErrorContains(t, operator.For(c.client(c.AdminKey)).RemoveNode(t.Context(), "v1", false), roster.ErrGracePeriod.Error())
}

func TestACoordinatorDrainsNoVerifierThatOnlyAnotherHears(t *testing.T) {
	simtest.Test(t, testACoordinatorDrainsNoVerifierThatOnlyAnotherHears)
}

func testACoordinatorDrainsNoVerifierThatOnlyAnotherHears(t *testing.T) {
	c := start(t, 1, 2, 5)
	source := c.host()
	c.stop("v1")
	c.relayHeartbeats(source)
	c.runWith("v1", node.Config{Credentials: c.Credentials("v1"), SourceIP: netip.MustParseAddr(source)})

	c.URLs = c.URLs[:1]
	service := operator.For(c.client(c.AdminKey))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := service.Drain(c.t.Context(), false, "v1")
		assert.ErrorContains(t, err, "c1 does not hear v1, and c2 does")
	}, patience, tick)

	// Without v3, the region is surrounded only for c2, and only while it has v4.
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := service.Undrain(c.t.Context(), "v*")
		require.NoError(t, err)
		_, err = service.Drain(c.t.Context(), true, "v3")
		require.NoError(t, err)
		_, err = service.Drain(c.t.Context(), false, "v4")
		assert.ErrorContains(t, err, "c1 does not hear v1, and c2 does")
	}, patience, tick)

	moved := c.draft()
	moved.spec("v1").Position = api.Point{Lat: 9, Lon: 10}
	for _, args := range [][]string{{"status", "v1"}, moved.apply("--dry-run")} {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			code, stdout, stderr := c.command(args...)
			assert.Equal(t, 3, code)
			assert.Contains(t, stdout+stderr, "with the verifiers that c2 hears, wide would stop being surrounded")
		}, patience, tick)
	}
}

func TestTheOnlyCoordinatorThatHearsEnoughVerifiersIsNotSafeToStop(t *testing.T) {
	simtest.Test(t, testTheOnlyCoordinatorThatHearsEnoughVerifiersIsNotSafeToStop)
}

func testTheOnlyCoordinatorThatHearsEnoughVerifiersIsNotSafeToStop(t *testing.T) {
	c := start(t, 1, 2, 4)
	source := c.host()
	c.stop("v1")
	c.relayHeartbeats(source)
	c.runWith("v1", node.Config{Credentials: c.Credentials("v1"), SourceIP: netip.MustParseAddr(source)})
	for _, url := range c.URLs {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			_, stdout, _ := c.command("status", "c2", "--url", url)
			assert.Contains(t, stdout, "no coordinator that stays hears the verifiers that are needed for wide")
			_, stdout, _ = c.command("status", "--url", url)
			assert.Regexp(t, `\nc1 .* ready .* yes\nc2 .* ready .* no\n`, stdout)
		}, patience, tick)
	}
}
