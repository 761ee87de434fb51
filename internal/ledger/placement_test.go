package ledger_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func awaitLead(cluster *ledgertest.Cluster, n *ledgertest.Node, leads bool) {
	cluster.Await(func() error {
		if cluster.Leader() == n != leads {
			return errors.New("the lead has not moved")
		}
		return nil
	})
}

func TestLeadLeavesAPreferredReplicaOnlyWhileItIsUnfit(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(n *ledgertest.Node, on bool){
		"slow disk": func(n *ledgertest.Node, on bool) {
			slowSyncs(n, map[bool]time.Duration{true: 300 * time.Millisecond}[on])
		},
		"cut off": (*ledgertest.Node).Hide,
	} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster := ledgertest.Start(t, 3)
			l, chosen := startLoad(t, cluster), cluster.Followers()[0]
			require.NoError(t, cluster.NewClient(identity.Ledger).Prefer(patient(t), chosen.Name))
			handOvers := func() int { return strings.Count(chosen.Log(), "handing the lead") }
			// On a busy machine an election can take the lead from it first, and then it has nothing to hand over.
			for round, handed := 1, false; !handed; round++ {
				require.LessOrEqual(t, round, 4, "it never gave up the lead by itself")
				awaitLead(cluster, chosen, true)
				before := handOvers()
				fault(chosen, true)
				awaitLead(cluster, chosen, false)
				l.progress()
				handed = handOvers() > before
				fault(chosen, false)
			}
			awaitLead(cluster, chosen, true)
			l.check()
		})
	}
}

func TestLeadLeavesAFarReplicaOnceItIsNotPreferred(t *testing.T) {
	simtest.Test(t, testLeadLeavesAFarReplicaOnceItIsNotPreferred)
}

func testLeadLeavesAFarReplicaOnceItIsNotPreferred(t *testing.T) {
	// It is far from the start, since links remember a shorter round trip for most of a test's patience.
	cluster := ledgertest.New(t, 3)
	far := cluster.Nodes[2]
	far.Delay(10 * time.Millisecond)
	for _, n := range cluster.Nodes {
		n.Start()
	}
	cluster.AwaitReady()
	operator := cluster.NewClient(identity.Ledger)
	require.ErrorIs(t, operator.Prefer(patient(t), "ledger-9"), ledger.ErrInvalid)
	require.ErrorIs(t, cluster.Client().Prefer(patient(t), far.Name), ledger.ErrInvalid, "a coordinator may not")
	require.NoError(t, operator.Prefer(patient(t), far.Name))
	awaitLead(cluster, far, true)
	require.NoError(t, operator.Prefer(patient(t), ""))
	awaitLead(cluster, far, false)
}

// The client reaches only a replica with a full disk, which will not take the lead.
func TestClientSavesThroughAnyReplicaThatHearsTheLeader(t *testing.T) {
	simtest.Test(t, testClientSavesThroughAnyReplicaThatHearsTheLeader)
}

func testClientSavesThroughAnyReplicaThatHearsTheLeader(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	c, reached := cluster.Client(), cluster.Followers()[0]
	reached.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 1 << 40})
	awaitProblem(cluster, reached, "the disk is full")
	for _, n := range cluster.Nodes {
		n.Hide(n != reached)
		defer n.Hide(false)
	}
	for _, client := range []*ledger.Client{c, cluster.NewClient(identity.Coordinator)} {
		saved := save(t, client, proposal(client, "north", "ann"))
		all := audit(t, client)
		require.Equal(t, saved, all[len(all)-1])
	}
	require.NotContains(t, reached.Log(), "became the leader")
}

// The client reaches only a follower that is cut off from the leader.
func TestClientSavesThroughAFollowerThatCannotHearTheLeader(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 5)
	leader, followers := cluster.Roles()
	reached := followers[0]
	reached.Part(leader, true)
	defer reached.Part(leader, false)
	for _, n := range cluster.Nodes {
		n.Hide(n != reached)
		defer n.Hide(false)
	}
	cluster.Await(func() error {
		if reached.Ready() == nil {
			return errors.New("it still has a leader")
		}
		return nil
	})
	for _, client := range []*ledger.Client{cluster.Client(), cluster.NewClient(identity.Coordinator)} {
		saved := save(t, client, proposal(client, "north", "ann"))
		all := audit(t, client)
		require.Equal(t, saved, all[len(all)-1])
	}
}

func TestTheLeadIsNotHandedToAReplicaThatServesNobodyYet(t *testing.T) {
	simtest.Test(t, testTheLeadIsNotHandedToAReplicaThatServesNobodyYet)
}

func testTheLeadIsNotHandedToAReplicaThatServesNobodyYet(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	c, chosen := cluster.Client(), cluster.Followers()[0]
	chosen.Stop()
	require.NoError(t, cluster.NewClient(identity.Ledger).Prefer(patient(t), chosen.Name))
	chosen.Settle = 5 * time.Second
	began := time.Now()
	chosen.Start()
	for time.Since(began) < chosen.Settle-time.Second {
		require.NotContains(t, chosen.Log(), "became the leader")
		save(t, c, proposal(c, "north", "ann"))
		time.Sleep(50 * time.Millisecond)
	}
	awaitLead(cluster, chosen, true)
}

// 0.5.1 says that it is fit while it still serves nobody, as does a replica that has no such wait.
func TestTheLeadIsNotHandedToAReplicaThatHasOnlyJustBecomeFit(t *testing.T) {
	simtest.Test(t, testTheLeadIsNotHandedToAReplicaThatHasOnlyJustBecomeFit)
}

func testTheLeadIsNotHandedToAReplicaThatHasOnlyJustBecomeFit(t *testing.T) {
	const settle = 5 * time.Second
	cluster := ledgertest.New(t, 3)
	for _, n := range cluster.Nodes {
		n.Settle = settle
		n.Start()
	}
	cluster.AwaitReady()
	chosen := cluster.Followers()[0]
	chosen.Stop()
	require.NoError(t, cluster.NewClient(identity.Ledger).Prefer(patient(t), chosen.Name))
	chosen.Settle = 0
	chosen.Start()
	time.Sleep(settle - time.Second)
	require.NotContains(t, chosen.Log(), "became the leader")
	awaitLead(cluster, chosen, true)
}
