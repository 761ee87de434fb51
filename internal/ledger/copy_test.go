package ledger_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/notefile"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/replica"
	"regioncheck/internal/pki/identity"
)

func notesWithTheName(t *testing.T, cluster *ledgertest.Cluster) (count int) {
	t.Helper()
	time.Sleep(100 * time.Millisecond) // for the last follower
	for _, n := range cluster.Nodes {
		count += len(packtest.Stored{}.AddFolder(t, n.Credentials, "/").Holding([]byte(forgotten)))
	}
	return count
}

// notesWithACopy counts the notes that have any byte of a copy, encrypted or not.
func notesWithACopy(t *testing.T, cluster *ledgertest.Cluster) (count int) {
	t.Helper()
	time.Sleep(100 * time.Millisecond) // for the last follower
	for _, n := range cluster.Nodes {
		content, err := disklog.ReadFile(n.Credentials, "/"+replica.ProgressFile)
		require.NoError(t, err)
		if areas := content[len(content)-2*notefile.MostAttached:]; len(bytes.Trim(areas, "\x00")) > 0 {
			count++
		}
	}
	return count
}

func TestAPowerCutThatLeavesEveryNoteAheadOfItsLogNeedsNobody(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		for _, replicas := range []int{1, 3} {
			cluster := ledgertest.Start(t, replicas)
			c := cluster.Client()
			save(t, c, proposal(c, "north", "ann"))
			time.Sleep(100 * time.Millisecond)
			for _, n := range cluster.Nodes {
				slowSyncs(n, 200*time.Millisecond)
			}
			c.Submit([]ledger.Proposal{proposal(c, "north", "bob")}, func([]ledger.Result) {})
			time.Sleep(50 * time.Millisecond)
			ledgertest.PowerCut(0, cluster.Nodes...)
			for _, n := range cluster.Nodes {
				n.Fault.Store(nil)
				n.Start()
			}
			require.Len(t, audit(t, c), 2)
			require.Equal(t, 1, strings.Count(cluster.Nodes[0].Log(), "finished the log's last write"))
		}
	})
}

func TestADataFolderThatLacksOnlyTheLastWriteGetsItBack(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		for _, unmountedFirst := range []bool{false, true} {
			cluster := ledgertest.Start(t, 1)
			c, n := cluster.Client(), cluster.Nodes[0]
			save(t, c, proposal(c, "north", "bob"))
			rollBack := copyDisks(n)
			p := proposal(c, "north", "ann")
			first := save(t, c, p)
			c.Close()
			if unmountedFirst {
				n.Kill()
				n.Disk = vfs.NewCrashableMem()
				n.Start()
				time.Sleep(time.Second)
			}
			rollBack()
			found, _, err := cluster.NewClient(identity.Coordinator).Find(patient(t), p.ID)
			require.NoError(t, err)
			require.Equal(t, first.Chain, found.Chain)
		}
	})
}

func TestNoCopyOutlivesAnErasure(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		c := cluster.Client()
		for range 2 { // one for each slot
			save(t, c, proposal(c, "north", forgotten))
		}
		require.Equal(t, 3, notesWithACopy(t, cluster))
		remove(t, c, forgotten)
		require.Zero(t, notesWithACopy(t, cluster))
	})
}

// A save waits for the batch before it, and then for its own. From cluster version 5 it also waits for the note of its commit,
// and for the note before that if the two files' syncs are out of step.
func TestABatchTakesTheTimeOfOneSync(t *testing.T) {
	t.Parallel()
	for at, syncs := range map[version.Cluster]struct{ least, most float64 }{version.V4: {2, 2}, version.V5: {3, 4}} {
		simtest.Run(t, fmt.Sprint("version ", at), func(t *testing.T) {
			const sync = 100 * time.Millisecond
			cluster := ledgertest.StartAt(t, 3, at)
			for _, n := range cluster.Nodes {
				slowSyncs(n, sync)
				n.CredentialsSync.Store(int64(sync))
			}
			took := float64(longestSave(t, cluster, 2*time.Second)) / float64(sync)
			require.GreaterOrEqual(t, took, syncs.least-0.3)
			require.LessOrEqual(t, took, syncs.most+0.3)
		})
	}
}

func TestAKeyThatCannotBeReadIsKeptUntilItIsDeleted(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 1)
		c, n, key := cluster.Client(), cluster.Nodes[0], ledgertest.Dir+"/copy-key"
		save(t, c, proposal(c, "north", "ann"))
		n.Kill()
		n.Fault.Store(new(errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileRead && op.Path == key {
				return errorfs.ErrInjected
			}
			return nil
		})))
		n.Start()
		awaitProblem(cluster, n, "delete "+key)
		require.NoError(t, n.Disk.Remove(key))
		require.Len(t, audit(t, c), 1)
	})
}
