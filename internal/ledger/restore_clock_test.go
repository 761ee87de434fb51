package ledger_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/replica"
	"regioncheck/internal/pki/identity"
)

func TestARestoreReplacesAForceOnAClockThatWasAhead(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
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

		to := backup.Target{FS: a.Disk, Dir: ledgertest.Dir, Replica: entry.Replica{Name: a.Name, Addr: a.Addr}}
		var err error
		to.After, err = replica.LastHistory(a.Credentials, "/")
		require.NoError(t, err)
		_, err = backup.Restore(t.Context(), tape, "/backup", to, quietly)
		require.NoError(t, err)
		a.Start()
		_, err = c.Head(patient(t), "north")
		require.NoError(t, err)
	})
}
