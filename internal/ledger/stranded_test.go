package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

// strandedVerdictOutlivesARollback cuts the leader and some followers off with a verdict. The rest give its number to another
// challenge and its challenge another verdict, and are then put back unnoticed.
func strandedVerdictOutlivesARollback(t *testing.T, replicas, cutOffFollowers int, leaderRestarts bool) bool {
	t.Helper()
	cluster := ledgertest.Start(t, replicas)
	c := cluster.Client()
	kept := save(t, c, proposal(c, "north", "ann"))
	leader, followers := cluster.Roles()
	rest := followers[cutOffFollowers:]
	part := func(parted bool) {
		for _, n := range rest {
			leader.Part(n, parted)
			for _, follower := range followers[:cutOffFollowers] {
				follower.Part(n, parted)
			}
		}
	}
	putBack, stranded := copyMachines(rest...), proposal(c, "north", "bob")
	part(true)
	cutOff := ledger.NewClient(cluster.Authority.Issue(identity.Coordinator, "client"), []string{leader.Addr})
	_, err := cutOff.Save(within(t, 100*time.Millisecond), stranded)
	require.Error(t, err)
	cutOff.Close()
	if leaderRestarts {
		leader.Kill()
	}
	require.Equal(t, kept.Seq+1, save(t, c, proposal(c, "north", "cy")).Seq)
	save(t, c, stranded)
	c.Close()
	putBack()
	part(false)
	if leaderRestarts {
		leader.Start()
	}
	newcomer := cluster.NewClient(identity.Coordinator)
	_, found, err := newcomer.Find(patient(t), stranded.ID)
	require.NoError(t, err)
	head, err := newcomer.Head(patient(t), "north")
	require.NoError(t, err)
	require.GreaterOrEqual(t, head.Seq, kept.Seq)
	return found || head.Seq > kept.Seq
}

func TestALeadersStrandedVerdictDoesNotOutliveARollback(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		for _, restarts := range []bool{true, false} {
			simtest.Run(t, fmt.Sprint(replicas, " replicas, the leader restarts: ", restarts), func(t *testing.T) {
				require.False(t, strandedVerdictOutlivesARollback(t, replicas, 0, restarts))
			})
		}
	}
}

// The logs are then just as if the verdict had been stranded.
func TestALeaderKeepsItsLastVerdictThroughARollbackOfItsFollowers(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		c := cluster.Client()
		save(t, c, proposal(c, "north", "ann"))
		leader, followers := cluster.Roles()
		putBack := copyMachines(followers...)
		last := save(t, c, proposal(c, "north", "bob"))
		c.Close()
		ledgertest.PowerCut(0, leader)
		putBack()
		leader.Start()
		again, found, err := cluster.NewClient(identity.Coordinator).Find(patient(t), last.ID)
		require.NoError(t, err)
		require.True(t, found)
		require.Equal(t, last.Seq, again.Seq)
	})
}
