package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
)

func TestSteadyTimeGoesOnThroughLeapsAndRestarts(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := startPacking(t, 3, nil)
		c := cluster.Client()
		copied := catalog.New(c)
		var saved []ledger.Saved
		var trueMs []int64
		check := func(tenant string) {
			saved = append(saved, save(t, c, proposal(c, tenant, "ann")))
			trueMs = append(trueMs, time.Now().UnixMilli())
		}
		requireSteady := func() {
			var head ledger.Head
			timeline, err := copied.Steadily(patient(t), func() (err error) {
				head, err = c.Head(patient(t), "north")
				return err
			})
			require.NoError(t, err)
			const slackMs = 10_000
			for i, v := range saved {
				require.InDelta(t, trueMs[i], timeline.SteadyOf(v.Tenant, v.Seq, v.TimeMs), slackMs, "verdict %d", i)
			}
			require.InDelta(t, time.Now().UnixMilli(), timeline.Latest(head.TimeMs), slackMs)
			require.InDelta(t, time.Now().UnixMilli(), copied.SteadyMs(), slackMs)
		}

		check("packed")
		outgrow(t, cluster)
		for _, leap := range []time.Duration{24 * time.Hour, -48 * time.Hour, 0} {
			check("north")
			check("south")
			stepClocks(cluster, leap)
			if leap != 24*time.Hour {
				require.InDelta(t, time.Now().UnixMilli(), copied.SteadyMs(), 10_000, "the catalog has yet to read the step")
			}
			check("north")
			requireSteady()
		}
		outgrow(t, cluster)

		ledgertest.PowerCut(0, cluster.Nodes...)
		time.Sleep(time.Minute)
		for _, n := range cluster.Nodes {
			n.Start()
		}
		cluster.AwaitReady()
		check("north")
		copied = catalog.New(c)
		requireSteady()
		starts := copied.Snapshot().Timeline().Starts()
		require.GreaterOrEqual(t, starts[len(starts)-1].UnmeasuredMs, time.Minute.Milliseconds())
	})
}
