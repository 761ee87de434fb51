package ledger_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestARecoveredLedgerSavesOnlyOnAMajorityOfItsPlan(t *testing.T) {
	for planned, needed := range map[int]int{3: 2, 5: 4} {
		t.Run(fmt.Sprint(planned), func(t *testing.T) {
			simtest.Test(t, func(t *testing.T) {
				cluster, tape := ledgertest.Start(t, planned), vfs.NewMem()
				_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
				require.NoError(t, err)
				var learners []entry.Replica
				for _, n := range cluster.Nodes {
					n.Wipe()
					n.Credentials = vfs.NewCrashableMem()
					learners = append(learners, entry.Replica{Name: n.Name, Addr: n.Addr, Learner: true})
				}
				first := cluster.Nodes[0]
				to := backup.Target{FS: first.Disk, Dir: ledgertest.Dir, Replica: entry.Replica{Name: first.Name, Addr: first.Addr}, Learners: learners[1:]}
				_, err = backup.Restore(t.Context(), tape, "/backup", to, quietly)
				require.NoError(t, err)

				c := cluster.Client()
				for started, n := range cluster.Nodes[:needed] {
					n.Start()
					time.Sleep(10 * time.Second)
					ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
					_, err := c.Save(ctx, proposal(c, "north", "ann"))
					cancel()
					require.Equal(t, started+1 == needed, err == nil, "with %d replicas: %v", started+1, err)
				}
			})
		})
	}
}
