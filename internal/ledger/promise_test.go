package ledger_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

// startListed starts three replicas whose log lists one coordinator, which keeps its marks on the given disk.
func startListed(t *testing.T, active version.Cluster, disk vfs.FS) (*ledgertest.Cluster, *ledger.Client) {
	t.Helper()
	cluster := ledgertest.NewAt(t, 3, active)
	for _, n := range cluster.Nodes {
		n.Coordinators = []string{"client"}
		n.Start()
	}
	cluster.AwaitReady()
	coordinator := keeping(t, cluster, disk)
	save(t, coordinator, proposal(cluster.Client(), "north", "ann"))
	time.Sleep(time.Second + time.Millisecond)
	return cluster, coordinator
}

// resumesBesideTheDead kills one follower and restarts the other. It reports whether that one recovers.
func resumesBesideTheDead(cluster *ledgertest.Cluster) bool {
	followers := cluster.Followers()
	ledgertest.PowerCut(100, followers...)
	followers[0].Start()
	time.Sleep(10 * time.Second)
	return followers[0].Ready() == nil
}

func TestAProofNeedsTheClusterVersionThatMakesItBind(t *testing.T) {
	t.Parallel()
	for name, active := range map[string]version.Cluster{"version 2": version.V2, "version 3": version.V3} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster, _ := startListed(t, active, vfs.NewMem())
			require.Equal(t, active == version.V3, resumesBesideTheDead(cluster))
		})
	}
}

func TestACoordinatorWhoseDiskHasFailedStillPromises(t *testing.T) {
	simtest.Test(t, testACoordinatorWhoseDiskHasFailedStillPromises)
}

func testACoordinatorWhoseDiskHasFailedStillPromises(t *testing.T) {
	disk := &sickDisk{MemFS: vfs.NewMem()}
	cluster, _ := startListed(t, version.Newest, disk.fs())
	disk.fault.Store(new(func() error { return syscall.EIO }))
	require.True(t, resumesBesideTheDead(cluster))
}

func TestACoordinatorThatHearsTheAbsentReplicaLeadGivesNoProof(t *testing.T) {
	simtest.Test(t, testACoordinatorThatHearsTheAbsentReplicaLeadGivesNoProof)
}

func testACoordinatorThatHearsTheAbsentReplicaLeadGivesNoProof(t *testing.T) {
	cluster, coordinator := startListed(t, version.Newest, vfs.NewMem())
	leader, followers := cluster.Roles()
	original, beside := followers[0], followers[1]
	twin := cluster.Twin(original)
	leader.Part(twin, true)
	leader.Part(beside, true)
	original.Part(beside, true)
	original.GiveAddress(twin, beside)
	coordinator.Tell([]string{twin.Addr})
	twin.Start()
	time.Sleep(10 * time.Second)
	require.NotContains(t, twin.Log(), "going on without")
	require.NotContains(t, original.Log(), "runs twice")
	save(t, coordinator, proposal(coordinator, "north", "bob"))
}

func TestAHistoryIsNewOnlyToAClientThatKnowsNoMark(t *testing.T) {
	simtest.Test(t, testAHistoryIsNewOnlyToAClientThatKnowsNoMark)
}

func testAHistoryIsNewOnlyToAClientThatKnowsNoMark(t *testing.T) {
	cluster, tape := ledgertest.Start(t, 1), vfs.NewMem()
	c, n := cluster.Client(), cluster.Nodes[0]
	save(t, c, proposal(c, "north", "ann"))
	before := c.Mark()
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	n.Wipe()
	_, err = restore(t, tape, n)
	require.NoError(t, err)
	n.Coordinators = []string{"client"}
	n.Start()
	audit(t, c)

	rebuilt, fresh := cluster.NewClient(identity.Coordinator), cluster.NewClient(identity.Coordinator)
	time.Sleep(time.Second)
	require.True(t, rebuilt.InNewHistory())
	rebuilt.Require(before)
	require.False(t, rebuilt.InNewHistory(), "it may have been put back to just after the restore, with the only replica of that time")
	require.True(t, fresh.InNewHistory())
	fresh.Require(c.Mark())
	require.False(t, fresh.InNewHistory(), "a verifier's mark shows that this history has served")

	first, scout, alone := keeping(t, cluster, vfs.NewMem()), cluster.NewClient(identity.Coordinator), cluster.NewClient(identity.Coordinator)
	time.Sleep(time.Second)
	audit(t, scout)
	alone.NoteServed(scout.ServedIn())
	require.True(t, alone.InNewHistory())
	audit(t, first)
	audit(t, scout)
	alone.NoteServed(scout.ServedIn())
	require.False(t, alone.InNewHistory(), "so does the log's list, to one that knows no mark")
}

// leavingVerifiers answer a coordinator until it has promised, and again once they are back.
type leavingVerifiers struct{ back atomic.Bool }

func (*leavingVerifiers) HearsMost(context.Context) bool   { return true }
func (v *leavingVerifiers) TellsMost(context.Context) bool { return v.back.Load() }

func TestAfterAProofACoordinatorServesOnlyOnceMostVerifiersHaveItsMark(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster, coordinator := startListed(t, version.Newest, vfs.NewMem())
		verifiers := new(leavingVerifiers)
		coordinator.GuardPromises(verifiers)
		require.True(t, resumesBesideTheDead(cluster))
		_, err := coordinator.Head(within(t, 5*time.Second), "north")
		require.ErrorContains(t, err, "once most verifiers answer")
		worker := cluster.Client()
		save(t, worker, proposal(worker, "north", "bob"))
		require.Error(t, coordinator.RequireAndKeep(patient(t), worker.OwnMark()))

		verifiers.back.Store(true)
		save(t, coordinator, proposal(coordinator, "north", "cy"))
		require.NoError(t, coordinator.RequireAndKeep(patient(t), worker.OwnMark()))
	})
}
