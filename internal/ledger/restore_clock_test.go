package ledger_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/replica"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
)

func TestARestoreReplacesAForceOnAClockThatWasAhead(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		t.Helper()
		restoreAfterAForceOnAClockAhead(t, 0)
	})
}

func TestARestoreReplacesAForceThatOnlyTheNoteOfProgressRemembers(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		t.Helper()
		restoreAfterAForceOnAClockAhead(t, 1)
	})
}

func TestASecondRestoreReplacesTheHistoryForWhichTheFirstWasRefused(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		t.Helper()
		restoreAfterAForceOnAClockAhead(t, 2)
	})
}

// restoreAfterAForceOnAClockAhead restores on a replica that has lost so many of its two notes of the force.
func restoreAfterAForceOnAClockAhead(t *testing.T, forgets int) {
	t.Helper()
	tape := vfs.NewMem()
	cluster, a, b, _ := forcedLoss(t, func(cluster *ledgertest.Cluster) {
		cluster.Leader()
		_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
		require.NoError(t, err)
		for _, n := range cluster.Nodes {
			n.StepClock(time.Hour)
		}
	})
	c := cluster.Client()
	save(t, c, proposal(c, "north", "ann"))
	b.Kill()
	a.Wipe()
	a.StepClock(0)

	restore := func() {
		to := backup.Target{FS: a.Disk, Dir: ledgertest.Dir, Replica: entry.Replica{Name: a.Name, Addr: a.Addr}}
		var err error
		to.After, err = replica.LastHistory(a.Credentials, "/")
		require.NoError(t, err)
		_, err = backup.Restore(t.Context(), tape, "/backup", to, quietly)
		require.NoError(t, err)
		a.Start()
	}
	if forgets > 0 {
		require.NoError(t, a.Credentials.Remove("/"+replica.ViewFile))
	}
	if forgets > 1 {
		require.NoError(t, a.Credentials.Remove("/"+replica.ProgressFile))
		restore()
		_, err := c.Head(within(t, 5*time.Second), "north")
		require.Error(t, err)
		a.Wipe()
	}
	restore()
	_, err := c.Head(patient(t), "north")
	require.NoError(t, err)
}

func TestTwoRestoresInOneMillisecondShareNoChallengeAndNoNumber(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 1)
		n, c, tape := cluster.Nodes[0], cluster.Client(), backUp(t, cluster)
		var disks [2]*vfs.MemFS
		var restored [2]backup.Restored
		n.Kill()
		for i := range disks {
			var err error
			n.Disk = vfs.NewCrashableMem()
			restored[i], err = restore(t, tape, n)
			require.NoError(t, err)
			disks[i] = n.Disk
		}
		require.Equal(t, restored[0].History, restored[1].History)
		n.Disk = disks[0]
		n.Start()
		cluster.AwaitReady()
		p := proposal(c, "north", "ann")
		first := save(t, c, p)
		n.Kill()
		time.Sleep(time.Millisecond)

		n.Disk, n.Credentials = disks[1], vfs.NewCrashableMem()
		c.Close()
		n.Start()
		unaware := cluster.NewClient(identity.Coordinator)
		_, err := unaware.Save(patient(t), p)
		require.ErrorIs(t, err, ledger.ErrExpired)
		require.Greater(t, save(t, unaware, proposal(unaware, "north", "bob")).Seq, first.Seq)
		unaware.Require(c.Mark())
		_, err = unaware.Head(within(t, 5*time.Second), "north")
		require.ErrorIs(t, err, rpc.ErrRolledBack)
	})
}
