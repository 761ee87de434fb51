package ledger_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/wire"
)

func wipeAndStart(nodes ...*ledgertest.Node) {
	for _, n := range nodes {
		n.Wipe()
	}
	for _, n := range nodes {
		n.Start()
	}
}

func requireNoVerdict(t *testing.T, c *ledger.Client, p ledger.Proposal) {
	t.Helper()
	second, err := c.Save(within(t, 2*time.Second), p)
	require.ErrorIs(t, err, context.DeadlineExceeded, "the challenge got a second verdict, numbered %d", second.Seq)
}

func TestLosingEveryDiskFoundsNothing(t *testing.T) {
	simtest.Test(t, testLosingEveryDiskFoundsNothing)
}

func testLosingEveryDiskFoundsNothing(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		cluster := ledgertest.Start(t, replicas)
		p := proposal(cluster.Client(), "north", "ann")
		save(t, cluster.Client(), p)
		wipeAndStart(cluster.Nodes...)
		requireNoVerdict(t, cluster.NewClient(identity.Coordinator), p)
		awaitProblem(cluster, cluster.Nodes[0], "restore a backup")
	}
}

func TestLosingAMajorityOfDisksStops(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	c := cluster.Client()
	leader, followers := cluster.Roles()
	followers[0].Kill()
	p := proposal(c, "north", "ann")
	save(t, c, p)
	wipeAndStart(leader, followers[1])
	followers[0].Start()
	requireNoVerdict(t, c, p)
	awaitProblem(cluster, leader, "restore a backup")

	taken, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), vfs.NewMem(), "/backup", nil, quietly)
	require.NoError(t, err)
	require.Equal(t, followers[0].Name, taken.From)
	require.False(t, taken.Complete)
}

func TestALeaderWithNoFollowerDoesNotEvenRepeatAVerdict(t *testing.T) {
	simtest.Test(t, testALeaderWithNoFollowerDoesNotEvenRepeatAVerdict)
}

func testALeaderWithNoFollowerDoesNotEvenRepeatAVerdict(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	p := proposal(cluster.Client(), "north", "ann")
	save(t, cluster.Client(), p)
	for _, n := range cluster.Followers() {
		n.Freeze()
	}
	requireNoVerdict(t, cluster.Client(), p)
}

func TestClientShunsALedgerThatWasFoundedAgain(t *testing.T) {
	simtest.Test(t, testClientShunsALedgerThatWasFoundedAgain)
}

func testClientShunsALedgerThatWasFoundedAgain(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	p := proposal(cluster.Client(), "north", "ann")
	save(t, cluster.Client(), p)
	cluster.Founding.Store(true) // as with a copy of the first credentials
	cluster.Nodes[0].Kill()
	cluster.Nodes[0].Credentials = vfs.NewCrashableMem()
	wipeAndStart(cluster.Nodes...)
	cluster.Await(cluster.Nodes[0].Ready)
	requireNoVerdict(t, cluster.Client(), p)
}

func TestClientShunsALedgerThatWasFoundedAgainAndHasSuspendedAReplica(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		cluster.Founding.Store(true)
		for _, n := range cluster.Nodes {
			n.Kill()
			n.Credentials = vfs.NewCrashableMem()
		}
		wipeAndStart(cluster.Nodes...)
		for _, n := range cluster.Nodes {
			cluster.Await(n.Ready)
		}
		cluster.Nodes[2].Kill()
		time.Sleep(time.Second)
		status, _ := cluster.Client().Status(within(t, 5*time.Second))
		require.Empty(t, status.Leader)
	})
}

func TestBackupFromADeposedLeaderIsNotComplete(t *testing.T) {
	simtest.Test(t, testBackupFromADeposedLeaderIsNotComplete)
}

func testBackupFromADeposedLeaderIsNotComplete(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	operator := cluster.NewClient(identity.Ledger)
	_, err := operator.Status(patient(t))
	require.NoError(t, err)
	for _, n := range cluster.Followers() {
		n.Freeze()
	}
	taken, err := backup.Take(t.Context(), operator, vfs.NewMem(), "/backup", nil, quietly)
	require.NoError(t, err)
	require.False(t, taken.Complete)
}

// Raft confirms a read when an answer to a heartbeat comes, and a sole voter gets none.
func TestReadsGoOnWhenOneVoterIsLeft(t *testing.T) { simtest.Test(t, testReadsGoOnWhenOneVoterIsLeft) }

func testReadsGoOnWhenOneVoterIsLeft(t *testing.T) {
	cluster := ledgertest.Start(t, 2)
	c := cluster.Client()
	for range 64 {
		go func() {
			for t.Context().Err() == nil {
				_, _, _ = c.Find(t.Context(), wire.ChallengeID{})
			}
		}()
	}
	require.NoError(t, c.RemoveMember(patient(t), cluster.Followers()[0].Name))
	_, err := c.Head(patient(t), "north")
	require.NoError(t, err)
}

// Replicas can start before their volumes are mounted.
func TestTheLedgerReturnsOnceItsFoldersAreBroughtBack(t *testing.T) {
	simtest.Test(t, testTheLedgerReturnsOnceItsFoldersAreBroughtBack)
}

func testTheLedgerReturnsOnceItsFoldersAreBroughtBack(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	c := cluster.Client()
	saved := save(t, c, proposal(c, "north", "ann"))
	ledgertest.PowerCut(100, cluster.Nodes...)
	bringBack := copyDisks(cluster.Nodes...)
	wipeAndStart(cluster.Nodes...)
	for _, n := range cluster.Nodes {
		awaitProblem(cluster, n, "bring the folders back")
	}
	bringBack()
	cluster.AwaitReady()
	require.Equal(t, saved, audit(t, c)[0])
}
