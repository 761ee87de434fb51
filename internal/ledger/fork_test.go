package ledger_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/ledgertest"
)

// forge changes a stopped replica's verdict in a way that no checksum shows, and has its index made again.
func forge(t *testing.T, n *ledgertest.Node, body []byte) {
	t.Helper()
	log, forged := disklog.Open(n.Disk, ledgertest.Dir+"/log", 0), false
	defer log.Close()
	_, err := log.Scan(disklog.Start, func(e *raftpb.Entry, _ uint64, at disklog.Place) error {
		i := bytes.LastIndex(e.GetData(), body)
		if i < 0 {
			return nil
		}
		e.Data[i], forged = e.Data[i]^1, true
		return log.Repair(e, at)
	})
	require.NoError(t, err)
	require.True(t, forged)
	require.NoError(t, n.Disk.RemoveAll(ledgertest.Dir+"/index"))
}

func TestAForkStopsTheLedgerUntilTheOddReplicaIsStopped(t *testing.T) {
	simtest.Test(t, testAForkStopsTheLedgerUntilTheOddReplicaIsStopped)
}

func testAForkStopsTheLedgerUntilTheOddReplicaIsStopped(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	c := cluster.Client()
	p := proposal(c, "north", "ann")
	first := save(t, c, p)
	leader, followers := cluster.Roles()
	odd := followers[0]
	cluster.Await(func() error {
		status, err := c.Status(patient(t))
		for _, m := range status.Members {
			if m.Verdicts == 0 {
				return context.DeadlineExceeded
			}
		}
		return err
	})
	odd.Stop()
	forge(t, odd, p.Body)
	odd.Start()

	awaitProblem(cluster, leader, "forked: this replica has other verdicts or changes than "+odd.Name+";")
	awaitProblem(cluster, odd, "forked")
	requireNoVerdict(t, c, proposal(c, "north", "bob"))
	_, _, err := c.Find(within(t, 200*time.Millisecond), p.ID)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	odd.Wipe()
	odd.Start()
	cluster.AwaitReady()
	require.Equal(t, first.Chain, save(t, c, p).Chain)
}
