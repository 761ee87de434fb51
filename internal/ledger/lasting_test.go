package ledger_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

// setDays writes a tenant's entry, or with no days deletes it.
func setDays(t *testing.T, c *ledger.Client, lasting bool, tenant string, days uint32) {
	t.Helper()
	require.NoError(t, catalog.New(c).Update(patient(t), func(tx *catalog.Tx) error {
		tenants := catalog.Tenants
		if !lasting {
			tenants = tenants.Unlisted()
		}
		if days == 0 {
			tenants.Delete(tx, tenant)
		} else {
			tenants.Put(tx, tenant, catalog.Tenant{RetentionDays: days})
		}
		return nil
	}))
}

func allDays(t *testing.T, c *ledger.Client) map[string]uint32 {
	t.Helper()
	snapshot, err := catalog.New(c).Sync(patient(t))
	require.NoError(t, err)
	days := map[string]uint32{}
	for name, tenant := range catalog.Tenants.All(snapshot, "") {
		days[name] = tenant.RetentionDays
	}
	return days
}

func TestLastingChangesOutlastARecoveryAndUndoNothingLater(t *testing.T) {
	t.Parallel()
	eachRunbook(t, func(t *testing.T, cluster *ledgertest.Cluster, follow runbook) {
		t.Helper()
		c, behind := cluster.Client(), cluster.Followers()[0]
		for _, tenant := range []string{"deleted", "changed", "ordinary", "corrected"} {
			setDays(t, c, false, tenant, 1)
		}
		outgrow(t, cluster)
		awaitApplied(t, cluster, behind)
		behind.Kill()
		setDays(t, c, true, "deleted", 0)
		setDays(t, c, true, "changed", 2)
		setDays(t, c, true, "changed", 3)
		setDays(t, c, true, "corrected", 2)
		setDays(t, c, false, "ordinary", 2)
		returner, rest := cluster.Roles()
		returner.Wipe()
		rest[0].Wipe()
		require.NoError(t, rest[0].Credentials.Remove("/"+store.NoteFile))

		follow(t, cluster, behind, rest[0])
		setDays(t, c, false, "corrected", 9)
		returner.Start()
		require.NoError(t, c.AddMember(patient(t), returner.Name, returner.Addr))
		require.Eventually(t, func() bool { return allDays(t, c)["changed"] != 1 }, ledgertest.Patience, 20*time.Millisecond)
		require.Equal(t, map[string]uint32{"changed": 3, "ordinary": 1, "corrected": 9}, allDays(t, c))
	})
}

func TestALeaderThatCannotWriteItsListLetsAnotherAnswer(t *testing.T) {
	simtest.Test(t, testALeaderThatCannotWriteItsListLetsAnotherAnswer)
}

func testALeaderThatCannotWriteItsListLetsAnotherAnswer(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	leader, followers := cluster.Roles()
	leader.ReadOnlyCredentials.Store(true)
	setDays(t, cluster.Client(), true, "north", 1)
	listed := 0
	for _, n := range followers {
		if list, err := store.ReadNote(n.Credentials, "/"+store.NoteFile); err == nil {
			listed += len(list.Lasting)
		}
	}
	require.NotZero(t, listed)
}

func TestAReplicaThatARestoreLeftOutPassesItsListOn(t *testing.T) {
	t.Parallel()
	for name, given := range map[string]struct{ wiped, learner bool }{
		"with its data": {}, "empty": {wiped: true}, "a learner with its data": {learner: true}, "an empty learner": {wiped: true, learner: true},
	} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster, tape := ledgertest.Start(t, 3), vfs.NewMem()
			c := cluster.Client()
			setDays(t, c, false, "north", 1)
			_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
			require.NoError(t, err)
			restored, returner := cluster.Nodes[0], cluster.Nodes[1]
			setDays(t, c, true, "north", 2)
			cluster.Await(func() error {
				list, err := store.ReadNote(returner.Credentials, "/"+store.NoteFile)
				if err == nil && list.Len() == 0 {
					return errors.New("it has not listed the change")
				}
				return err
			})
			for _, n := range cluster.Nodes {
				n.Kill()
			}
			if restored.Wipe(); given.wiped {
				returner.Wipe()
			}
			require.NoError(t, restored.Credentials.RemoveAll("/"+store.NoteFile))
			to := backup.Target{FS: restored.Disk, Dir: ledgertest.Dir, Replica: entry.Replica{Name: restored.Name, Addr: restored.Addr}}
			if given.learner {
				to.Learners = []entry.Replica{{Name: returner.Name, Addr: returner.Addr, Learner: true}}
			}
			_, err = backup.Restore(t.Context(), tape, "/backup", to, quietly)
			require.NoError(t, err)
			restored.Start()
			require.EqualValues(t, 1, allDays(t, c)["north"])
			returner.Start()
			require.Eventually(t, func() bool { return allDays(t, c)["north"] == 2 }, ledgertest.Patience, 20*time.Millisecond)
		})
	}
}
