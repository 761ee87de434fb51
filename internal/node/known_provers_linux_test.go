//go:build known

package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
)

func TestKnownStatusPassesWhileOnlyProversAreBlocked(t *testing.T) {
	simtest.Run(t, "in fake time", func(t *testing.T) {
		c := start(t, 1, 1, 5)
		c.confirm()
		nodes := map[netip.Addr]bool{}
		for name := range c.stops {
			nodes[c.ip(name)] = true
		}
		simtest.Current().Shape(func(from, to netip.Addr) simtest.Link { return simtest.Link{NoUDP: !nodes[from] || !nodes[to]} })
		for end := time.Now().Add(90 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
			submission, _ := c.measure(t.Context()) // The prover may say that no verifier replied.
			verdict, err := c.shared.Load().Submit(t.Context(), submission)
			require.NoError(t, err)
			require.Equal(t, api.ReasonTooFewVerifiers, verdict.Reason)
		}
		code, _, _ := c.command("status")
		knowntest.Fails(t, "status-passes-with-blocked-provers", func(t require.TestingT) { require.NotZero(t, code) })
	})
}
