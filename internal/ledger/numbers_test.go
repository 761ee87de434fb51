package ledger_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

// saveAsNewcomer saves a verdict of each tenant through a client that knows of no earlier one, and leaves no mark behind.
func saveAsNewcomer(t *testing.T, cluster *ledgertest.Cluster, tenants ...string) (numbers []uint64) {
	t.Helper()
	for _, n := range cluster.Nodes {
		cluster.Await(n.Ready)
	}
	c := cluster.NewClient(identity.Coordinator)
	defer c.Close()
	_, err := c.Head(patient(t), "north")
	require.NoError(t, err)
	time.Sleep(time.Second) // for the epoch
	for _, tenant := range tenants {
		numbers = append(numbers, save(t, c, proposal(c, tenant, "ann")).Seq)
	}
	return numbers
}

func setClocks(cluster *ledgertest.Cluster, by time.Duration) {
	for _, n := range cluster.Nodes {
		n.StepClock(by)
	}
}

const years = 365 * 24 * time.Hour

func TestNoNumberIsGivenAgainAfterARollbackThatNobodyNotices(t *testing.T) {
	for name, c := range map[string]struct {
		replicas int
		step     time.Duration // of the clocks, at each rollback
	}{"one replica": {1, 0}, "three": {3, 0}, "the clocks go back too": {3, -time.Hour}} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster := ledgertest.Start(t, c.replicas)
			cluster.Client().Close()
			setClocks(cluster, 30*years)
			time.Sleep(5 * time.Second)
			require.Equal(t, []uint64{1, 2}, saveAsNewcomer(t, cluster, "north", "north"), "an epoch that loses nothing makes no jump")
			copyMachines(cluster.Nodes...)()
			kept := saveAsNewcomer(t, cluster, "north")[0]

			rollBack, given := copyMachines(cluster.Nodes...), map[uint64]bool{}
			for range 4 {
				numbers := saveAsNewcomer(t, cluster, "north", "north")
				require.Greater(t, numbers[0], kept)
				require.Equal(t, numbers[0]+1, numbers[1])
				require.False(t, given[numbers[0]] || given[numbers[1]], "%v are given again", numbers)
				given[numbers[0]], given[numbers[1]] = true, true
				setClocks(cluster, 30*years+c.step)
				rollBack()
			}
		})
	}
}

func TestNumbersDoNotJump(t *testing.T) {
	simtest.Run(t, "as replicas restart in turn", func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		for i, n := range cluster.Nodes {
			n.Kill()
			n.Start()
			require.Equal(t, []uint64{uint64(i + 1)}, saveAsNewcomer(t, cluster, "north"))
		}
	})
}

func TestAJumpIsNotByTheDateAtWhichTheReplicasBooted(t *testing.T) {
	simtest.Test(t, testAJumpIsNotByTheDateAtWhichTheReplicasBooted)
}

func testAJumpIsNotByTheDateAtWhichTheReplicasBooted(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	setClocks(cluster, 40*years)
	copyMachines(cluster.Nodes...)()
	saveAsNewcomer(t, cluster)
	setClocks(cluster, 30*years)
	time.Sleep(5 * time.Second)
	numbers := saveAsNewcomer(t, cluster, "north", "south")
	require.InDelta(t, time.Now().Add(30*years).UnixMicro(), numbers[0], 10e6)
	require.Equal(t, numbers[0], numbers[1], "each tenant's numbers jump")
}

func TestARestoreGivesNoNumberAgainAfterAJumpIntoTheFuture(t *testing.T) {
	simtest.Test(t, testARestoreGivesNoNumberAgainAfterAJumpIntoTheFuture)
}

func testARestoreGivesNoNumberAgainAfterAJumpIntoTheFuture(t *testing.T) {
	cluster, tape := ledgertest.Start(t, 1), vfs.NewMem()
	cluster.Client().Close()
	n := cluster.Nodes[0]
	setClocks(cluster, 40*years)
	copyMachines(n)()
	saveAsNewcomer(t, cluster, "north")
	setClocks(cluster, 0)
	time.Sleep(5 * time.Second)
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
	require.NoError(t, err)
	lost := saveAsNewcomer(t, cluster, "north")[0]
	n.Wipe()
	_, err = restore(t, tape, n)
	require.NoError(t, err)
	n.Start()
	require.Greater(t, saveAsNewcomer(t, cluster, "north")[0], lost)
	require.Len(t, readAll(t, cluster.NewClient(identity.Coordinator), ledger.Query{Tenant: "north"}), 2)
}
