package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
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

func TestAChallengeThatIsAboutToExpireOvertakesItsTenantsBacklog(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 1)
		c := cluster.Client()
		save(t, c, proposal(c, "north", "ann"))
		cluster.Leader().Delay(100 * time.Millisecond)
		backlog := make([]ledger.Proposal, 500)
		for i := range backlog {
			backlog[i] = proposal(c, "north", "bob")
			backlog[i].Body = make([]byte, 2000)
		}
		done := make(chan struct{})
		c.Submit(backlog, func([]ledger.Result) { close(done) })
		time.Sleep(time.Millisecond)
		slow := proposal(c, "north", "cat")
		slow.ExpiresMs = c.NowMs() + 5000
		require.Less(t, save(t, c, slow).Seq, uint64(len(backlog)/5))
		<-done
	})
}
