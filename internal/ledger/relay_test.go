package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestAFollowerThatMissedAnEpochRelaysThePresentOne(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		c, stale := cluster.Client(), cluster.Followers()[0]
		old := ledgertest.Now(c).Epoch
		stale.Isolate(true)
		time.Sleep(5 * time.Second) // It is suspended.
		others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n *ledgertest.Node) bool { return n == stale })
		ledgertest.PowerCut(0, others...)
		for _, n := range others {
			n.Start()
		}
		time.Sleep(10 * time.Second)
		present := ledgertest.Now(c).Epoch
		require.NotEqual(t, old, present)

		leader := cluster.Leader()
		require.NoError(t, cluster.NewClient(identity.Ledger).Prefer(patient(t), leader.Name))
		stale.Part(leader, true)
		stale.Isolate(false)
		for _, n := range others {
			n.Hide(true)
		}
		time.Sleep(5 * time.Second)
		require.Equal(t, present, ledgertest.Now(c).Epoch)
		save(t, c, proposal(c, "north", "ann"))
	})
}
