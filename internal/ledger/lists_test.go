package ledger_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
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
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

func backUp(t *testing.T, cluster *ledgertest.Cluster) vfs.FS {
	t.Helper()
	tape := vfs.NewMem()
	_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", cluster.Nodes[0].Archive, quietly)
	require.NoError(t, err)
	return tape
}

// restoreWithoutLists loses all that a ledger of one replica has.
func restoreWithoutLists(t *testing.T, tape vfs.FS, only *ledgertest.Node) {
	t.Helper()
	only.Kill()
	only.Wipe()
	require.NoError(t, only.Credentials.RemoveAll("/"+store.NoteFile))
	_, err := restore(t, tape, only)
	require.NoError(t, err)
	only.Start()
}

func verdictsOfForgotten(t *testing.T, c *ledger.Client) int {
	t.Helper()
	page, err := c.Read(patient(t), ledger.Query{Tenant: "north", Subject: forgotten})
	require.NoError(t, err)
	return len(page.Saved)
}

// listing returns a coordinator's catalog, which keeps a list on the disk.
func listing(t *testing.T, c *ledger.Client, disk vfs.FS) *catalog.Catalog {
	t.Helper()
	own := catalog.New(c)
	keep := own.KeepList(c, store.NoteKeeper{FS: disk, Path: "/list", Replica: "c1"}, slog.New(slog.DiscardHandler))
	go keep(t.Context())
	return own
}

func TestACoordinatorPassesItsListOnBeforeItReadsARestoredCatalog(t *testing.T) {
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster, disk := ledgertest.Start(t, 1), vfs.NewMem()
			c := cluster.Client()
			own := listing(t, c, disk)
			save(t, c, proposal(c, "north", forgotten))
			setDays(t, c, false, "north", 1)
			tape := backUp(t, cluster)
			remove(t, c, forgotten)
			setDays(t, c, true, "north", 2)
			require.NoError(t, own.Load(patient(t)))
			require.Eventually(t, func() bool {
				list, err := store.ReadNote(disk, "/list")
				return err == nil && list.Len() == 2
			}, ledgertest.Patience, 20*time.Millisecond)

			restoreWithoutLists(t, tape, cluster.Nodes[0])
			require.Equal(t, 1, verdictsOfForgotten(t, c))
			if restarts {
				own = catalog.New(c)
				own.KeepList(c, store.NoteKeeper{FS: disk, Path: "/list", Replica: "c1"}, slog.New(slog.DiscardHandler))
			}
			snapshot, err := own.Sync(patient(t))
			require.NoError(t, err)
			tenant, _ := catalog.Tenants.Get(snapshot, "north")
			require.EqualValues(t, 2, tenant.RetentionDays)
			require.Zero(t, verdictsOfForgotten(t, c))
		})
	}
}

func TestARestoredReplicaTakesErasuresAndNothingElseFromTheArchive(t *testing.T) {
	simtest.Test(t, testARestoredReplicaTakesErasuresAndNothingElseFromTheArchive)
}

func testARestoredReplicaTakesErasuresAndNothingElseFromTheArchive(t *testing.T) {
	archive := new(packtest.Archive)
	cluster := startPacking(t, 1, archive)
	c := cluster.Client()
	awaitHolder(t, archive)
	save(t, c, proposal(c, "north", forgotten))
	setDays(t, c, false, "north", 1)
	tape := backUp(t, cluster)
	remove(t, c, forgotten)
	setDays(t, c, true, "north", 2)
	trust := store.ListTrust{Signers: cluster.Authority.Issue(identity.Ledger, "operator").Signers()}
	_, _, err := backup.ArchivedList(t.Context(), tape, "/backup", new(packtest.Archive), trust)
	require.ErrorContains(t, err, "check the address")
	archived := func() int {
		list, damaged, err := backup.ArchivedList(t.Context(), tape, "/backup", archive, trust)
		require.NoError(t, err)
		require.Empty(t, damaged)
		return list.Len()
	}
	require.Eventually(t, func() bool { return archived() == 2 }, ledgertest.Patience, 20*time.Millisecond)
	for name, content := range archive.Objects.Range {
		require.False(t, strings.HasPrefix(name.(string), "list-") && strings.Contains(string(content.([]byte)), forgotten))
	}

	restoreWithoutLists(t, tape, cluster.Nodes[0])
	require.Zero(t, verdictsOfForgotten(t, c))
	require.EqualValues(t, 1, allDays(t, c)["north"], "it may be the change that the operator has restored to undo")
	require.Contains(t, cluster.Nodes[0].Log(), "set the retention period of north to 2 days")

	setDays(t, c, true, "north", 3)
	time.Sleep(time.Minute)
	require.Equal(t, 2, archived(), "it may be a rehearsal")
	leader := awaitArchiveProblem(t, cluster, "take-archive")
	require.NoError(t, backup.TakeArchive(t.Context(), cluster.NewClient(identity.Ledger), leader, archive))
	require.Eventually(t, func() bool { return archived() == 3 }, ledgertest.Patience, 20*time.Millisecond)
}

func TestARestoredReplicaAppliesNoErasureThatAWriterOfTheArchiveMadeUp(t *testing.T) {
	simtest.Test(t, testARestoredReplicaAppliesNoErasureThatAWriterOfTheArchiveMadeUp)
}

func testARestoredReplicaAppliesNoErasureThatAWriterOfTheArchiveMadeUp(t *testing.T) {
	archive := new(packtest.Archive)
	cluster := startPacking(t, 1, archive)
	c := cluster.Client()
	awaitHolder(t, archive)
	save(t, c, proposal(c, "north", forgotten))
	tape := backUp(t, cluster)
	remove(t, c, forgotten)
	var names []string
	require.Eventually(t, func() bool {
		names, _ = archive.List(t.Context(), "list-")
		return len(names) == 1
	}, ledgertest.Patience, 20*time.Millisecond)
	signed, _ := archive.Objects.Load(names[0])
	forged, err := identitytest.New(t).Issue(identity.Ledger, "ledger-1").Sign("archived list "+names[0], identity.Unverified(signed.([]byte)))
	require.NoError(t, err)
	archive.Objects.Store(names[0], forged)

	restoreWithoutLists(t, tape, cluster.Nodes[0])
	requireNoAnswer(t, c)
	require.NoError(t, shipper{cluster, t, archive}.takeWith(backup.ListChoice{AcceptUnverified: true}))
	require.Equal(t, 1, verdictsOfForgotten(t, c))
	require.Contains(t, cluster.Nodes[0].Log(), names[0]+": x509: certificate signed by unknown authority")
}

func TestEachLeaderBeginsTheArchivesListAfresh(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		testEachLeaderBeginsTheArchivesListAfresh(t, 10*time.Second)
	})
}

// Here a replica leads again before it would next look for lost pieces of its list.
func TestEachLeaderBeginsTheArchivesListAfreshInQuickTurns(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		testEachLeaderBeginsTheArchivesListAfresh(t, 2*time.Second)
	})
}

func testEachLeaderBeginsTheArchivesListAfresh(t *testing.T, pause time.Duration) {
	t.Helper()
	archive := new(packtest.Archive)
	cluster := startPacking(t, 3, archive)
	c := cluster.Client()
	awaitHolder(t, archive)
	founding, err := c.Founding(patient(t))
	require.NoError(t, err)
	trust := store.ListTrust{
		Signers: cluster.Authority.Issue(identity.Ledger, "operator").Signers(),
		Lacks:   func(list entry.List) (entry.List, error) { return list, nil },
	}
	for round := range 4 { // One of the three leads twice.
		leader := cluster.Leader()
		for n := range 2 {
			setDays(t, c, false, "unlisted", 1)
			time.Sleep(pause)
			setDays(t, c, true, fmt.Sprint("tenant-", round, n), 1)
			time.Sleep(pause)
		}
		list, faults, err := store.ReadArchivedList(t.Context(), archive, founding, trust)
		require.NoError(t, err)
		require.Empty(t, faults)
		require.Equal(t, 2*round+2, list.Len())
		signers := map[string]bool{}
		for name, content := range archive.Objects.Range {
			if _, signer, err := trust.Signers.Open("archived list "+name.(string), content.([]byte)); err == nil {
				signers[signer.Name] = true
			}
		}
		require.Len(t, signers, 1, "the others may be removed")
		leader.Freeze()
		time.Sleep(pause)
		leader.Thaw()
		cluster.AwaitReady()
	}
}

func TestABackupKnowsWhetherItHasAllThatARecoveryNeeds(t *testing.T) {
	simtest.Test(t, testABackupKnowsWhetherItHasAllThatARecoveryNeeds)
}

func testABackupKnowsWhetherItHasAllThatARecoveryNeeds(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	setDays(t, cluster.Client(), true, "north", 1)
	tape, operator := backUp(t, cluster), cluster.NewClient(identity.Ledger)
	look := func(lists *store.Note) (backup.Source, bool) {
		checked, err := backup.Check(t.Context(), tape, "/backup", nil, quietly)
		require.NoError(t, err)
		losses, err := backup.Foresee(t.Context(), tape, "/backup", lists, nil)
		require.NoError(t, err)
		return checked.Source, losses.OwnWillDo
	}
	source, willDo := look(nil)
	require.Equal(t, backup.FromLeader, source)
	require.True(t, willDo)
	leader, followers := cluster.Roles()
	one, err := store.ReadNote(leader.Credentials, "/"+store.NoteFile)
	require.NoError(t, err)
	_, willDo = look(one)
	require.False(t, willDo, "the other replicas' lists may have survived too")

	for _, n := range followers {
		n.Kill()
	}
	for want, take := range map[backup.Source]func(context.Context, *ledger.Client, vfs.FS, string, pack.Archive, backup.Progress) (backup.Taken, error){
		backup.FromUnknown: backup.Take, backup.FromSurvivors: backup.TakeSurvivors,
	} {
		_, err := take(t.Context(), operator, tape, "/backup", nil, quietly)
		require.NoError(t, err)
		source, willDo = look(nil)
		require.Equal(t, want, source)
		require.False(t, willDo)
	}
	copied, err := backup.ListsIn(tape, "/backup")
	require.NoError(t, err)
	require.Equal(t, []string{leader.Name}, copied.Replicas)
	require.Len(t, copied.Lasting, 1)
}

func TestARestoreShowsVerdictsBeforeItsListRemovesThem(t *testing.T) {
	simtest.Test(t, testARestoreShowsVerdictsBeforeItsListRemovesThem)
}

func testARestoreShowsVerdictsBeforeItsListRemovesThem(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	c, only := cluster.Client(), cluster.Nodes[0]
	save(t, c, proposal(c, "north", forgotten))
	tape := backUp(t, cluster)
	remove(t, c, "")
	list, err := store.ReadNote(only.Credentials, "/"+store.NoteFile)
	require.NoError(t, err)
	var counts []int
	count := func(_ context.Context, content *backup.Content) {
		page, err := content.Read(ledger.Query{Tenant: "north"})
		require.NoError(t, err)
		counts = append(counts, len(page.Saved))
	}
	to := backup.Target{FS: vfs.NewMem(), Dir: "/data", Removals: list, BeforeRemovals: count}
	to.Replica.Name, to.Replica.Addr = only.Name, only.Addr
	to.Use = func(content *backup.Content, _ *backup.Target) error {
		count(t.Context(), content)
		return nil
	}
	_, err = backup.Restore(t.Context(), tape, "/backup", to, quietly)
	require.NoError(t, err)
	require.Equal(t, []int{1, 0}, counts)
}

// restoreBehind restores a ledger that has lost a list, and returns a coordinator that has it and has yet to read the catalog.
func restoreBehind(t *testing.T, lost ...entry.Lasting) (*ledgertest.Cluster, *catalog.Catalog) {
	t.Helper()
	cluster, disk := ledgertest.Start(t, 1), vfs.NewMem()
	c := cluster.Client()
	founding, err := c.Founding(patient(t))
	require.NoError(t, err)
	require.NoError(t, (&store.Note{Founding: founding, List: entry.List{Lasting: lost}}).Write(disk, "/list"))
	restoreWithoutLists(t, backUp(t, cluster), cluster.Nodes[0])
	require.Empty(t, allDays(t, c))
	own := catalog.New(c)
	own.KeepList(c, store.NoteKeeper{FS: disk, Path: "/list", Replica: "c1"}, slog.New(slog.DiscardHandler))
	return cluster, own
}

func addsTenant(name string, after uint64) entry.Lasting {
	return entry.Lasting{ID: name, After: after, Writes: []entry.Write{{Key: "tenant/" + name, Value: []byte("\x01{}")}}}
}

func TestACoordinatorReadsNothingOfALedgerThatRefusesItsList(t *testing.T) {
	simtest.Test(t, testACoordinatorReadsNothingOfALedgerThatRefusesItsList)
}

func testACoordinatorReadsNothingOfALedgerThatRefusesItsList(t *testing.T) {
	cluster, own := restoreBehind(t, addsTenant("north", 1))
	cluster.Nodes[0].ReadOnlyCredentials.Store(true)
	_, err := own.Sync(patient(t))
	require.ErrorContains(t, err, "pass on")

	cluster.Nodes[0].ReadOnlyCredentials.Store(false)
	snapshot, err := own.Sync(patient(t))
	require.NoError(t, err)
	_, found := catalog.Tenants.Get(snapshot, "north")
	require.True(t, found)
}

func TestALongListBringsBackNoChangeThatARestoreLeftOut(t *testing.T) {
	simtest.Test(t, testALongListBringsBackNoChangeThatARestoreLeftOut)
}

func testALongListBringsBackNoChangeThatARestoreLeftOut(t *testing.T) {
	var made, leftOut []entry.Lasting
	for n := range uint64(300) { // Both together fill more than a page.
		l := addsTenant(fmt.Sprint("intruder-", n), n+1)
		made, leftOut = append(made, l), append(leftOut, entry.Lasting{ID: l.ID, After: l.After})
	}
	cluster, own := restoreBehind(t, append(made, leftOut...)...)
	require.NoError(t, own.Load(patient(t)))
	require.Empty(t, allDays(t, cluster.Client()))
}
