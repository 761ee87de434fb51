package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/ledgertest"
)

// congest puts a queue on every link bit by bit, as a fall in their capacity does, and returns the leader.
func congest(cluster *ledgertest.Cluster) *ledgertest.Node {
	time.Sleep(time.Second)
	for queue := time.Duration(0); queue <= 70*time.Millisecond; queue += 10 * time.Millisecond {
		for _, n := range cluster.Nodes {
			n.Delay(queue)
		}
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(1500 * time.Millisecond)
	return cluster.Leader()
}

func TestALeaderOutlastsTheRepairOfALossOnAFullLink(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		leader := congest(cluster)
		leaders := leadersSoFar(cluster)
		leader.Freeze()
		time.Sleep(700 * time.Millisecond)
		leader.Thaw()
		time.Sleep(2 * time.Second)
		require.Equal(t, leaders, leadersSoFar(cluster))
		require.NotContains(t, leader.Log(), "no longer the leader")
	})
}

func TestALeaderThatDiesBehindAFullLinkIsReplaced(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		leader := congest(cluster)
		leaders := leadersSoFar(cluster)
		leader.Freeze()
		defer leader.Thaw()
		for _, n := range cluster.Nodes {
			n.Delay(0)
		}
		time.Sleep(2 * time.Second)
		require.Greater(t, leadersSoFar(cluster), leaders)
	})
}
