//go:build known

package ledger_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/replica"
)

func TestKnownARestoreOnAClockThatIsBehindIsRefusedIfNoNoteIsLeft(t *testing.T) {
	// headAfterRestore restores on a replica with no note of a force, which was made on clocks that were that far ahead.
	headAfterRestore := func(t *testing.T, ahead time.Duration) error {
		t.Helper()
		var tape vfs.FS
		cluster, a, b, _ := forcedLoss(t, func(cluster *ledgertest.Cluster) {
			cluster.Leader()
			tape = backUp(t, cluster)
			for _, n := range cluster.Nodes {
				n.StepClock(ahead)
			}
		})
		c := cluster.Client()
		save(t, c, proposal(c, "north", "ann"))
		b.Kill()
		a.Wipe()
		a.StepClock(0)
		time.Sleep(3 * time.Second) // for the clock to pass a force that was made at the right time
		require.NoError(t, a.Credentials.Remove("/"+replica.ViewFile))
		require.NoError(t, a.Credentials.Remove("/"+replica.ProgressFile))
		after, err := replica.LastHistory(a.Credentials, "/")
		require.NoError(t, err)
		to := backup.Target{FS: a.Disk, Dir: ledgertest.Dir, Replica: entry.Replica{Name: a.Name, Addr: a.Addr}, After: after}
		_, err = backup.Restore(t.Context(), tape, "/backup", to, quietly)
		require.NoError(t, err)
		a.Start()
		_, err = c.Head(within(t, 10*time.Second), "north")
		return err
	}
	simtest.Run(t, "right clocks", func(t *testing.T) {
		require.NoError(t, headAfterRestore(t, 0))
	})
	simtest.Run(t, "a clock that is behind", func(t *testing.T) {
		err := headAfterRestore(t, time.Hour)
		knowntest.Fails(t, "restore-on-a-clock-behind", func(t require.TestingT) { require.NoError(t, err) })
	})
}
