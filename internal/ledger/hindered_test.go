package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/ledgertest"
)

func TestAClientWhoseOwnLinkIsSlowIsHindered(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		requireHinderedBy(t, func(n *ledgertest.Node, _, on bool) { n.Deafen(on) })
	})
}

func TestAClientThatNeedsARelayIsHindered(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		requireHinderedBy(t, func(n *ledgertest.Node, leads, on bool) { n.Hide(leads && on) })
	})
}

// requireHinderedBy turns a fault on and off at every replica.
func requireHinderedBy(t *testing.T, fault func(n *ledgertest.Node, leads, on bool)) {
	t.Helper()
	cluster := ledgertest.Start(t, 3)
	c, leader := cluster.Client(), cluster.Leader()
	for _, on := range []bool{false, true, false} {
		for _, n := range cluster.Nodes {
			fault(n, n == leader, on)
		}
		if on {
			time.Sleep(time.Second / 2)
		} else {
			time.Sleep(5 * time.Second)
		}
		require.Equal(t, on, c.Hindered())
	}
}
