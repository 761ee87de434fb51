package ledger_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

// putKey makes or revokes the API key called leaked.
func putKey(t *testing.T, c *ledger.Client, revoked time.Time) {
	t.Helper()
	require.NoError(t, catalog.New(c).Update(patient(t), func(tx *catalog.Tx) error {
		catalog.APIKeys.Put(tx, "leaked", catalog.APIKey{Revoked: revoked})
		return nil
	}))
}

func requireKeyRevoked(t *testing.T, c *ledger.Client) {
	t.Helper()
	snapshot, err := catalog.New(c).Sync(patient(t))
	require.NoError(t, err)
	key, _ := catalog.APIKeys.Get(snapshot, "leaked")
	require.NotZero(t, key.Revoked)
}

func requireNoAnswer(t *testing.T, c *ledger.Client) {
	t.Helper()
	_, err := c.Read(within(t, 20*time.Second), ledger.Query{Tenant: "north", Subject: forgotten})
	require.Error(t, err)
}

func TestARestoredLedgerServesNobodyUntilItHasTheArchivesErasuresAndRevocations(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		c, n := s.Client(), s.Nodes[0]
		n.OnlyRevokes = catalog.OnlyRevokes
		s.save(forgotten)
		putKey(t, c, time.Time{})
		time.Sleep(mostLost)
		tape := backUp(t, s.Cluster)
		remove(t, c, forgotten)
		putKey(t, c, time.Now())
		require.NoError(t, c.AwaitArchive(patient(t)))

		down := func(context.Context) error { return errors.New("the bucket is down") }
		s.archive.Fault.Store(&down)
		restoreWithoutLists(t, tape, n)
		requireNoAnswer(t, c)
		require.Contains(t, s.member().ArchiveProblem, "serves nobody")
		s.archive.Fault.Store(nil)
		require.Zero(t, verdictsOfForgotten(t, c))
		requireKeyRevoked(t, c)

		time.Sleep(mostLost)
		n.BackupKey = nil // Otherwise it would wait for the archive's word that it has not been rolled back.
		s.archive.Fault.Store(&down)
		s.restartWith(s.archive)
		s.save("no later start waits for the list of the restore")
	})
}

func TestAReplicaThatCannotReadItsListServesNobody(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 1)
		c, n := cluster.Client(), cluster.Nodes[0]
		save(t, c, proposal(c, "north", forgotten))
		tape := backUp(t, cluster)
		remove(t, c, forgotten)
		n.Wipe()
		_, err := restore(t, tape, n)
		require.NoError(t, err)
		n.UnreadableList.Store(true)
		n.Start()
		requireNoAnswer(t, c)
		n.UnreadableList.Store(false)
		require.Zero(t, verdictsOfForgotten(t, c))
	})
}

func TestOnlyTheErasuresAndRevocationsOfAnAbandonedRecoveryOutlastIt(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		n := s.Nodes[0]
		n.OnlyRevokes = catalog.OnlyRevokes
		putKey(t, s.Client(), time.Time{})
		s.save(forgotten)
		time.Sleep(mostLost)
		old := s.Twin(n)
		tape, _ := s.fetch()
		s.takeArchive(s.restoreFrom(tape))
		setDays(t, s.Client(), true, "north", 1)
		s.save("so that the numbers jump")
		remove(t, s.Client(), forgotten)
		putKey(t, s.Client(), time.Now())
		time.Sleep(mostLost)
		n.Stop()
		s.Client().Close()

		n.Disk, n.Credentials = old.Disk, old.Credentials
		n.Archive = nil // Otherwise the recovery's backup would stop this ledger.
		n.Start()
		c := s.NewClient(identity.Coordinator)
		setDays(t, c, true, "north", 2)
		save(t, c, proposal(c, "north", forgotten))
		n.Stop()
		n.Archive = s.archive
		n.Start()
		time.Sleep(mostLost)
		s.takeWithoutRuling() // as if the ruling's signer had been revoked
		retired, _ := s.archive.List(t.Context(), "retired-list-")
		require.Empty(t, retired, "the erasure may be a clone's")
		requireNoAnswer(t, c)
		require.NoError(t, s.takeWith(backup.ListChoice{FromRollback: true}))
		requireKeyRevoked(t, c)
		require.Equal(t, 1, verdictsOfForgotten(t, c), "only the one from after the erasure")
		retired, _ = s.archive.List(t.Context(), "retired-list-")
		require.NotEmpty(t, retired)

		n.Wipe()
		tape, _ = s.fetch()
		list, faults, err := backup.ArchivedList(t.Context(), tape, "/backup", s.archive, store.ListTrust{Signers: s.trust().Signers})
		require.NoError(t, err)
		require.Empty(t, faults)
		require.NoError(t, list.Write(n.Credentials, "/"+store.NoteFile))
		_, err = restore(t, tape, n)
		require.NoError(t, err)
		n.Start()
		require.EqualValues(t, 2, allDays(t, c)["north"])
		requireKeyRevoked(t, c)
	})
}

func TestAFolderShowsThatItsFirstRunNeverFinished(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster, tape := startPacking(t, 1, nil), vfs.NewMem()
		outgrow(t, cluster)
		take := func(to vfs.FS) error {
			_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), to, "/backup", nil, quietly)
			return err
		}
		unfinished := func() bool {
			shortfall, err := backup.ShortfallOf(t.Context(), tape, "/backup", nil, nil)
			require.NoError(t, err)
			return shortfall.Unfinished
		}
		require.Error(t, take(errorfs.Wrap(tape, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, ".log") {
				return errors.New("the disk is full")
			}
			return nil
		}))))
		require.True(t, unfinished())
		require.NoError(t, take(tape))
		require.False(t, unfinished())
	})
}

// A stale archive's first listing has a name that has gone since.
type stale struct {
	*packtest.Archive
	listed bool
}

func (a *stale) List(ctx context.Context, prefix string) ([]string, error) {
	names, err := a.Archive.List(ctx, prefix)
	if !a.listed {
		names = append(names, prefix+"gone")
	}
	a.listed = true
	return names, err
}

func TestAListThatIsRewrittenWhileItIsReadIsReadAgain(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		putKey(t, s.Client(), time.Now())
		require.NoError(t, s.Client().AwaitArchive(patient(t)))
		founding, err := s.Client().Founding(patient(t))
		require.NoError(t, err)
		list, _, err := store.ReadArchivedList(t.Context(), &stale{Archive: s.archive}, founding, store.ListTrust{Signers: s.trust().Signers})
		require.NoError(t, err)
		require.Len(t, list.Lasting, 1)
	})
}

func TestWhatIsTakenFromTheArchiveIsItsLastWordAndIsMadeOnlyOnce(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		n, stored := s.Nodes[0], catalog.New(s.Client())
		n.OnlyRevokes = func(w entry.Write) bool {
			return catalog.OnlyRevokes(w) || w.Key == "tenant/as-a-hold" && len(w.Value) > 0
		}
		set := func(tenant catalog.Tenant) {
			require.NoError(t, stored.Update(patient(t), func(tx *catalog.Tx) error {
				catalog.Tenants.Put(tx, "north", tenant)
				return nil
			}))
		}
		redone := func() catalog.Tenant {
			_, err := stored.Sync(patient(t))
			require.NoError(t, errors.Join(err, stored.RedoTenants(patient(t))))
			tenant, _ := catalog.Tenants.Get(stored.Snapshot(), "north")
			return *tenant
		}
		set(catalog.Tenant{})
		time.Sleep(mostLost)
		tape := backUp(t, s.Cluster)
		limited := catalog.Tenant{Closed: true, Countries: catalog.Countries{"US"}}
		set(limited)
		setDays(t, s.Client(), true, "as-a-hold", 1)
		setDays(t, s.Client(), true, "as-a-hold", 0)
		require.NoError(t, s.Client().AwaitArchive(patient(t)))
		late, err := store.ReadNote(n.Credentials, "/"+store.NoteFile)
		require.NoError(t, err)

		restoreWithoutLists(t, tape, n)
		require.Equal(t, limited, redone())
		require.NotContains(t, allDays(t, s.Client()), "as-a-hold")
		set(catalog.Tenant{})
		n.Stop()
		require.NoError(t, late.Write(n.Credentials, "/"+store.NoteFile))
		n.Start()
		require.Zero(t, redone())
	})
}
