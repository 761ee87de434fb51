package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack/packtest"
)

func TestAnErasureWithNumbersFromClocksThatWereAheadOutlastsARestore(t *testing.T) {
	for name, keepsList := range map[string]bool{"on the archive's list": false, "on the replica's list": true} {
		simtest.Run(t, name, func(t *testing.T) {
			archive := new(packtest.Archive)
			cluster := startPacking(t, 1, archive)
			c, only := cluster.Client(), cluster.Nodes[0]
			awaitHolder(t, archive)
			save(t, c, proposal(c, "north", forgotten))
			tape := backUp(t, cluster)
			aheadMs := time.Now().AddDate(1, 0, 0).UnixMilli()
			erasure := ledger.Removal{
				ID: "1", Tenant: "north", Subject: entry.SubjectHash("north", forgotten), UpTo: entry.FloorAt(aheadMs) + 1, AtMs: aheadMs, MadeIn: 1,
			}
			kv, err := erasure.KV()
			require.NoError(t, err)
			_, err = c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{kv}})
			require.NoError(t, err)
			require.Eventually(t, func() bool {
				names, _ := archive.List(t.Context(), "list-")
				return len(names) > 0
			}, time.Minute, 20*time.Millisecond)

			if keepsList {
				only.Kill()
				only.Wipe()
				_, err = restore(t, tape, only)
				require.NoError(t, err)
				only.Start()
			} else {
				restoreWithoutLists(t, tape, only)
			}
			require.Zero(t, verdictsOfForgotten(t, c))
			save(t, c, proposal(c, "north", forgotten))
			require.Equal(t, 1, verdictsOfForgotten(t, c), "it covers no verdict of the restored ledger")
		})
	}
}
