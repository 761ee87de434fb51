//go:build known

package ledger_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestKnownAStrandedVerdictOutlivesARollbackThatNobodyNotices(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		c := cluster.Client()
		save(t, c, proposal(c, "north", "ann"))
		leader, followers := cluster.Roles()
		putBack, stranded := copyMachines(followers...), proposal(c, "north", "bob")
		for _, n := range followers {
			leader.Part(n, true)
		}
		cutOff := ledger.NewClient(cluster.Authority.Issue(identity.Coordinator, "client"), []string{leader.Addr})
		_, err := cutOff.Save(within(t, 100*time.Millisecond), stranded)
		require.Error(t, err)
		cutOff.Close()
		leader.Kill()
		other := save(t, c, proposal(c, "north", "cy"))
		first := save(t, c, stranded)
		c.Close()
		putBack()
		for _, n := range followers {
			leader.Part(n, false)
		}
		leader.Start()
		second, found, err := cluster.NewClient(identity.Coordinator).Find(patient(t), stranded.ID)
		require.NoError(t, err)
		knowntest.Fails(t, "k4-stranded-entry", func(t require.TestingT) { require.False(t, found && second.Seq != first.Seq, "it has two verdicts") })
		knowntest.Fails(t, "number-used-twice", func(t require.TestingT) { require.NotEqual(t, other.Seq, second.Seq) })
	})
}

func TestKnownACopiedMajorityIsASecondLedger(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 1)
		twin := cluster.Twin(cluster.Nodes[0])
		saved := save(t, cluster.Client(), proposal(cluster.Client(), "north", "ann"))
		cluster.Nodes[0].Freeze() // out of the second coordinator's reach
		twin.Start()
		beside := ledger.NewClient(cluster.Authority.Issue(identity.Coordinator, "other"), []string{twin.Addr})
		defer beside.Close()
		_, found, err := beside.Find(patient(t), saved.ID)
		knowntest.Fails(t, "k4-copied-majority", func(t require.TestingT) { require.True(t, found || err != nil, "it denies a returned verdict") })
	})
}

func TestKnownACoordinatorThatWasPutBackPassesForHeard(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		cluster, coordinator := startEnrolled(t, disk)
		leader, followers := cluster.Roles()
		old := disk.CrashClone(vfs.CrashCloneCfg{})
		save(t, coordinator, proposal(coordinator, "north", "bob"))
		coordinator.Close()
		cluster.Client().Close()
		ledgertest.PowerCut(0, leader, followers[0], followers[1])
		leader.ForgetCommit() // as if the other two had made the majority
		leader.Start()
		keeping(t, cluster, old)
		time.Sleep(3 * time.Second)
		taken, restored := restoreSurvivor(t, cluster, vfs.NewMem(), leader)
		knowntest.Fails(t, "restore-without-marks", func(t require.TestingT) {
			require.False(t, restored.Verdicts < 2 && len(taken.Unheard) == 0, "a returned verdict is set aside, and its coordinator is not named")
		})
	})
}

func TestKnownAnUpgradedClonesCredentialsRaiseTheRealClustersVersion(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.StartAt(t, 1, version.Floor)
		clone, credentials := cluster.Twin(cluster.Nodes[0]), cluster.Authority.Issue(identity.Coordinator, "other")
		cluster.Nodes[0].Stop()
		clone.Start()
		inClone := ledger.NewClient(credentials, []string{clone.Addr})
		_, err := inClone.RaiseVersion(patient(t), version.Newest)
		require.NoError(t, err)
		inClone.Close()
		clone.Stop()
		cluster.Nodes[0].Start()
		require.False(t, raised(t, cluster.Client()))

		back := ledger.NewClient(credentials, cluster.Addrs())
		defer back.Close()
		_, _ = back.Head(within(t, 5*time.Second), "north") // It may be refused.
		finished := raised(t, cluster.Client())
		knowntest.Fails(t, "clone-credentials-raise-version", func(t require.TestingT) { require.False(t, finished) })
	})
}
