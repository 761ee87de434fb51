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
	"regioncheck/internal/ledger/steady"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/chain"
)

func quietly(uint64, uint64) {}

func restore(t *testing.T, tape vfs.FS, n *ledgertest.Node) (backup.Restored, error) {
	t.Helper()
	to := backup.Target{FS: n.Disk, Dir: ledgertest.Dir, Replica: entry.Replica{Name: n.Name, Addr: n.Addr}}
	return backup.Restore(t.Context(), tape, "/backup", to, quietly)
}

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	c, operator, tape := cluster.Client(), cluster.NewClient(identity.Ledger), vfs.NewCrashableMem()
	take := func() backup.Taken {
		taken, err := backup.Take(t.Context(), operator, tape, "/backup", nil, quietly)
		require.NoError(t, err)
		tape = tape.CrashClone(vfs.CrashCloneCfg{})
		return taken
	}
	put := func(key string) uint64 {
		rev, err := c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: key}}})
		require.NoError(t, err)
		return rev
	}
	l := startLoad(t, cluster)
	require.Positive(t, take().AddedBytes)
	l.check()
	put("kept")
	kept := proposal(c, "north", "bob")
	keptVerdict := save(t, c, kept)
	backedUp := audit(t, c)
	require.True(t, take().Complete)
	require.Less(t, take().AddedBytes, uint64(100), "only what is new is copied")

	// Each round returns a verdict that the backup lacks, and restores the same backup.
	var returned []ledger.Proposal
	var highest uint64
	for _, n := range cluster.Nodes[:2] {
		lost := proposal(c, "north", "bob")
		returned, highest = append(returned, lost), max(highest, save(t, c, lost).Seq)
		lostRev := put("lost")
		for _, each := range cluster.Nodes {
			each.Wipe()
		}
		restored, err := restore(t, tape, n)
		require.NoError(t, err)
		require.EqualValues(t, len(backedUp), restored.Verdicts)
		n.Start()
		cluster.AwaitReady()

		require.Equal(t, keptVerdict, save(t, c, kept))
		for _, p := range returned {
			_, err := c.Save(patient(t), p)
			require.ErrorIs(t, err, ledger.ErrExpired)
		}
		fresh := save(t, c, proposal(c, "north", "bob"))
		require.Greater(t, fresh.Seq, max(highest, chain.FirstRestoredSeq))
		require.Equal(t, append(backedUp[:len(backedUp):len(backedUp)], fresh), audit(t, c))
		require.Equal(t, []ledger.Saved{keptVerdict, fresh}, readAll(t, c, ledger.Query{Tenant: "north", Subject: "bob"}))
		require.Equal(t, []ledger.Saved{fresh}, readAll(t, c, ledger.Query{Tenant: "north", FromMs: fresh.TimeMs}))

		put("new")
		changes, err := c.Changes(patient(t), lostRev, 0, entry.VersionKey, steady.Kind+"/")
		require.NoError(t, err)
		require.True(t, changes.Full, "a copy of the catalog from before the restore must be dropped")
		require.Len(t, changes.Put, 2)
	}
	_, err := backup.Take(t.Context(), operator, tape, "/backup", nil, quietly)
	require.ErrorContains(t, err, "begin a new one")

	// The others join the restored replica, and can then do without it.
	before := audit(t, c)
	for _, n := range []*ledgertest.Node{cluster.Nodes[0], cluster.Nodes[2]} {
		n.Start()
		require.NoError(t, c.AddMember(patient(t), n.Name, n.Addr))
		awaitVote(t, cluster, n)
	}
	cluster.Nodes[1].Kill()
	require.Equal(t, before, audit(t, c))
}

func TestRestoreRefusals(t *testing.T) { simtest.Test(t, testRestoreRefusals) }

func testRestoreRefusals(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	c, n, tape := cluster.Client(), cluster.Nodes[0], vfs.NewMem()
	_, err := restore(t, tape, n)
	require.ErrorContains(t, err, "is not a backup")
	saved := save(t, c, proposal(c, "north", "ann"))
	operator := cluster.NewClient(identity.Ledger)
	_, err = backup.Take(t.Context(), operator, tape, "/backup", nil, quietly)
	require.NoError(t, err)
	_, err = backup.Take(t.Context(), operator, tape, "/backup/log", nil, quietly)
	require.ErrorContains(t, err, "is not a backup", "a folder with other things in it")

	n.Kill()
	_, err = restore(t, tape, n)
	require.ErrorContains(t, err, "is not empty")
	n.Wipe()
	require.Equal(t, 1, damage(t, tape, "/backup/log", saved.Body))
	_, err = restore(t, tape, n)
	require.ErrorContains(t, err, "damaged or cut short")
	_, err = store.Lock(n.Disk, ledgertest.Dir)
	require.ErrorContains(t, err, "has not finished")
}

func TestABackupIsTakenFromReplicasThatAreSlowToSayHowTheyAre(t *testing.T) {
	simtest.Test(t, testABackupIsTakenFromReplicasThatAreSlowToSayHowTheyAre)
}

func testABackupIsTakenFromReplicasThatAreSlowToSayHowTheyAre(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	operator := cluster.NewClient(identity.Ledger)
	_, err := operator.Applied(patient(t))
	require.NoError(t, err)
	cluster.Nodes[0].Delay(300 * time.Millisecond)
	_, err = backup.Take(t.Context(), operator, vfs.NewMem(), "/backup", nil, quietly)
	require.NoError(t, err)
}
