package ledger_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/redaction"
)

const forgotten = "a name to forget"

// remove erases a subject of north, or with none ends the retention of all its verdicts.
func remove(t *testing.T, c *ledger.Client, subject string) {
	t.Helper()
	head, err := c.Head(patient(t), "north")
	require.NoError(t, err)
	r := ledger.Removal{ID: rand.Text(), Tenant: "north", UpTo: head.Seq, Chain: head.Chain, AtMs: head.TimeMs}
	if subject != "" {
		r.Subject = entry.SubjectHash("north", subject)
	}
	kv, err := r.KV()
	require.NoError(t, err)
	_, err = c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{kv}})
	require.NoError(t, err)
}

func awaitPurge(t *testing.T, cluster *ledgertest.Cluster) {
	t.Helper()
	c := cluster.NewClient(identity.Ledger)
	applied, err := c.Applied(patient(t))
	require.NoError(t, err)
	cluster.Await(func() error {
		status, err := c.Status(patient(t))
		for _, m := range status.Members {
			if m.Applied < applied || m.Purging > 0 {
				return fmt.Errorf("%s has not purged", m.Name)
			}
		}
		return err
	})
}

func storedIn(t *testing.T, cluster *ledgertest.Cluster, archive pack.Archive) packtest.Stored {
	t.Helper()
	stored := packtest.Stored{}
	for _, n := range cluster.Nodes {
		stored.AddFolder(t, n.Snapshot(100), "/").AddFolder(t, n.Credentials, "/")
	}
	if objects, ok := archive.(*packtest.Archive); ok {
		stored.AddArchive(t, objects)
	}
	return stored
}

func TestAnErasureReachesAnIdleLedgerAReplicaThatWasDownAndTheNextBackup(t *testing.T) {
	t.Parallel()
	eachPlace(t, func(t *testing.T, archive pack.Archive) {
		t.Helper()
		cluster := startPacking(t, 3, archive)
		c, tape := cluster.Client(), vfs.NewMem()
		take := func() packtest.Stored {
			_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", archive, quietly)
			require.NoError(t, err)
			return packtest.Stored{}.AddFolder(t, tape, "/")
		}
		old := save(t, c, proposal(c, "north", forgotten))
		outgrow(t, cluster)
		recent := proposal(c, "north", forgotten)
		erased, kept := []ledger.Saved{old, save(t, c, recent)}, save(t, c, proposal(c, "north", "bob"))
		require.NotEmpty(t, take().Holding([]byte(forgotten)))
		down := cluster.Followers()[0]
		down.Kill()

		remove(t, c, forgotten)
		requireRedacted := func() {
			all := audit(t, c)
			require.Len(t, all, 3)
			require.Equal(t, kept, all[2])
			for i, was := range erased {
				require.True(t, redaction.Is(all[i].Body))
				require.Equal(t, []any{was.ID, was.Chain, redaction.BodyHash(was.Body)}, []any{all[i].ID, all[i].Chain, redaction.BodyHash(all[i].Body)})
			}
			if again, err := c.Save(patient(t), recent); err == nil {
				require.Equal(t, all[1], again)
			} else {
				require.ErrorIs(t, err, ledger.ErrExpired, "it is packed")
			}
		}
		requireRedacted()
		down.Start()
		awaitPurge(t, cluster)
		requireRedacted()
		for _, stored := range []packtest.Stored{storedIn(t, cluster, archive), take()} {
			for _, data := range [][]byte{[]byte(forgotten), erased[0].Body, erased[1].Body} {
				require.Empty(t, stored.Holding(data))
			}
		}
		require.NotEmpty(t, storedIn(t, cluster, archive).Holding(kept.Body))
	})
}

func TestABackupThatFollowsAnErasureAtOnceLacksTheSubjectOrSaysSo(t *testing.T) {
	simtest.Test(t, testABackupThatFollowsAnErasureAtOnceLacksTheSubjectOrSaysSo)
}

func testABackupThatFollowsAnErasureAtOnceLacksTheSubjectOrSaysSo(t *testing.T) {
	cluster := startPacking(t, 3, nil)
	c, tape := cluster.Client(), vfs.NewMem()
	take := func() (said, holds bool) {
		taken, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
		require.NoError(t, err)
		return taken.Unpurged, len(packtest.Stored{}.AddFolder(t, tape, "/").Holding([]byte(forgotten))) > 0
	}
	save(t, c, proposal(c, "north", forgotten))
	remove(t, c, forgotten)
	said, holds := take()
	require.True(t, said || !holds)
	awaitPurge(t, cluster)
	said, holds = take()
	require.False(t, said || holds)
}

func TestAScrubPurgesAnOlderCopyThatIsPutBackInTheArchive(t *testing.T) {
	simtest.Test(t, testAScrubPurgesAnOlderCopyThatIsPutBackInTheArchive)
}

func testAScrubPurgesAnOlderCopyThatIsPutBackInTheArchive(t *testing.T) {
	archive := new(packtest.Archive)
	cluster := startPacking(t, 1, archive)
	c := cluster.Client()
	save(t, c, proposal(c, "north", forgotten))
	outgrow(t, cluster)
	awaitSnapshots(cluster, allArchived)
	snap, err := store.ReadSnapshot(cluster.Nodes[0].Disk, ledgertest.Dir)
	require.NoError(t, err)
	older, _ := archive.Objects.Load(snap.Packs[0].Name())
	remove(t, c, forgotten)
	awaitPurge(t, cluster)
	archive.Objects.Store(snap.Packs[0].Name(), older)
	require.Eventually(t, func() bool {
		return packtest.Stored{}.AddArchive(t, archive).Holding([]byte(forgotten)) == nil
	}, ledgertest.Patience, 50*time.Millisecond)
}

func TestARestoreAppliesLaterRemovalsAgain(t *testing.T) {
	t.Parallel()
	for name, subject := range map[string]string{"erasure": forgotten, "expiry": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startPacking(t, 1, nil)
			c, n, tape := cluster.Client(), cluster.Nodes[0], vfs.NewMem()
			saved := save(t, c, proposal(c, "north", forgotten))
			_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
			require.NoError(t, err)
			save(t, c, proposal(c, "north", "lost"))
			remove(t, c, subject)
			note, err := store.ReadNote(n.Credentials, "/"+store.NoteFile)
			require.NoError(t, err, "it is listed before it is answered")

			n.Wipe()
			to := backup.Target{FS: vfs.NewMem(), Dir: ledgertest.Dir, Replica: entry.Replica{Name: n.Name, Addr: n.Addr}}
			to.Removals = &store.Note{Founding: note.Founding + 1, List: note.List}
			_, err = backup.Restore(t.Context(), tape, "/backup", to, quietly)
			require.ErrorContains(t, err, "another ledger")
			to.FS, to.Removals = n.Disk, note
			_, err = backup.Restore(t.Context(), tape, "/backup", to, quietly)
			require.NoError(t, err)
			n.Start()
			cluster.AwaitReady()
			head, err := c.Head(patient(t), "north")
			require.NoError(t, err)
			if all := audit(t, c); subject == "" {
				require.Empty(t, all)
				require.Equal(t, []any{saved.Seq, saved.Chain}, []any{head.Expired, head.ExpiredChain})
			} else {
				require.True(t, redaction.Is(all[0].Body))
			}
			awaitPurge(t, cluster)
			require.Empty(t, storedIn(t, cluster, nil).Holding([]byte(forgotten)))
		})
	}
}

func TestARemovalThatCannotBeReadNeverReachesTheLog(t *testing.T) {
	simtest.Test(t, testARemovalThatCannotBeReadNeverReachesTheLog)
}

func testARemovalThatCannotBeReadNeverReachesTheLog(t *testing.T) {
	_, err := ledgertest.Start(t, 1).Client().Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: entry.RemovalKind + "/north/1"}}})
	require.ErrorIs(t, err, ledger.ErrInvalid)
}
