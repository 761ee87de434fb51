package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

const (
	packsDir    = ledgertest.Dir + "/" + store.PacksDir
	smallWindow = 64 << 10
)

func startPacking(t *testing.T, replicas int, archive pack.Archive) *ledgertest.Cluster {
	t.Helper()
	cluster := ledgertest.New(t, replicas)
	for _, n := range cluster.Nodes {
		n.Window, n.Archive = smallWindow, archive
		n.Start()
	}
	cluster.AwaitReady()
	return cluster
}

// outgrow saves more than a window, and waits until the running replicas have packed all that came before.
func outgrow(t *testing.T, cluster *ledgertest.Cluster) {
	t.Helper()
	before := saveFillers(t, cluster)
	awaitSnapshots(cluster, func(snap *store.Snapshot) bool { return snap.Index > before })
}

// saveFillers saves more than a small window, and returns the last entry before that.
func saveFillers(t *testing.T, cluster *ledgertest.Cluster) uint64 {
	t.Helper()
	c := cluster.Client()
	before, err := cluster.NewClient(identity.Ledger).Applied(patient(t))
	require.NoError(t, err)
	for range 30 {
		p := proposal(c, "south", "filler")
		p.Body = make([]byte, 4<<10)
		_, err := c.Save(patient(t), p)
		require.True(t, err == nil || errors.Is(err, ledger.ErrExpired), err)
	}
	return before
}

func awaitSnapshots(cluster *ledgertest.Cluster, ok func(*store.Snapshot) bool) {
	cluster.Await(func() error {
		for _, n := range cluster.Nodes {
			if snap, err := store.ReadSnapshot(n.Disk, ledgertest.Dir); n.Running() && (err != nil || !ok(snap)) {
				return errors.Join(fmt.Errorf("%s has not packed or archived enough", n.Name), err)
			}
		}
		return nil
	})
}

func allArchived(snap *store.Snapshot) bool { return snap.Archived == len(snap.Packs) }

func eachPlace(t *testing.T, test func(*testing.T, pack.Archive)) {
	t.Helper()
	for name, archive := range map[string]pack.Archive{"on disk": nil, "in an archive": new(packtest.Archive)} {
		simtest.Run(t, name, func(t *testing.T) {
			test(t, archive)
		})
	}
}

func TestReplicasThatAreBehindThePacksCatchUpAndServeThem(t *testing.T) {
	t.Parallel()
	eachPlace(t, func(t *testing.T, archive pack.Archive) {
		t.Helper()
		cluster := startPacking(t, 3, archive)
		l := startLoad(t, cluster)
		leader, followers := cluster.Roles()
		for i, stop := range []func(){followers[0].Wipe, followers[1].Kill} {
			stop()
			outgrow(t, cluster)
			followers[i].Start()
			awaitLog(cluster, followers[i], "took the leader's snapshot")
			cluster.AwaitReady()
		}
		leader.Wipe()
		l.progress()
		leader.Start()
		cluster.AwaitReady()
		ledgertest.PowerCut(50, cluster.Nodes...)
		for _, n := range cluster.Nodes {
			n.Start()
		}
		l.check()
	})
}

func TestDamageToAPackOrToAnEntryThatPeersHavePackedIsRepaired(t *testing.T) {
	simtest.Test(t, testDamageToAPackOrToAnEntryThatPeersHavePackedIsRepaired)
}

func testDamageToAPackOrToAnEntryThatPeersHavePackedIsRepaired(t *testing.T) {
	// Nothing is packed until every replica has the entries. One that lacked any would be sent a snapshot in their place.
	cluster := ledgertest.Start(t, 3)
	c, n, late := cluster.Client(), cluster.Nodes[0], cluster.Nodes[2]
	saved := save(t, c, proposal(c, "north", "ann"))
	first := saveFillers(t, cluster)
	last, err := cluster.NewClient(identity.Ledger).Applied(patient(t))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		status, err := c.Status(patient(t))
		return err == nil && !slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Applied < last })
	}, ledgertest.Patience, 10*time.Millisecond)
	for _, each := range cluster.Nodes {
		if each.Stop(); each == late {
			require.Positive(t, damage(t, late.Disk, ledgertest.Dir+"/log", saved.Body))
		}
		each.Window = smallWindow
		each.Start()
		cluster.Await(func() error {
			if snap, err := store.ReadSnapshot(each.Disk, ledgertest.Dir); err != nil || snap.Index <= first {
				return errors.Join(fmt.Errorf("%s has not packed the entry", each.Name), err)
			}
			return each.Ready()
		})
	}
	outgrow(t, cluster)

	require.Positive(t, damage(t, n.Disk, packsDir, []byte("north")))
	awaitLog(cluster, n, "repaired a pack")
	for _, other := range cluster.Nodes[:2] {
		other.Wipe()
		other.Start()
		cluster.AwaitReady()
	}
	require.Equal(t, []ledger.Saved{saved}, audit(t, c))
}

func TestAnArchiveThatHangsCostsOnlyDiskAndALostObjectIsReported(t *testing.T) {
	simtest.Test(t, testAnArchiveThatHangsCostsOnlyDiskAndALostObjectIsReported)
}

func testAnArchiveThatHangsCostsOnlyDiskAndALostObjectIsReported(t *testing.T) {
	archive := new(packtest.Archive)
	back := make(chan struct{})
	archive.Fault.Store(new(func(ctx context.Context) error {
		select {
		case <-back:
		case <-ctx.Done():
		}
		return ctx.Err()
	}))
	cluster := startPacking(t, 3, archive)
	c := cluster.Client()
	saved := save(t, c, proposal(c, "north", "ann"))
	outgrow(t, cluster)
	require.Equal(t, []ledger.Saved{saved}, audit(t, c))
	close(back)
	awaitSnapshots(cluster, allArchived)
	require.Equal(t, []ledger.Saved{saved}, audit(t, c))
	snap, err := store.ReadSnapshot(cluster.Nodes[0].Disk, ledgertest.Dir)
	require.NoError(t, err)
	require.LessOrEqual(t, len(archive.Names()), len(snap.Packs)+2, "the replicas share their objects")

	archive.Objects.Delete(snap.Packs[0].Name())
	awaitLog(cluster, cluster.Followers()[0], "a pack is lost")
	cluster.Await(func() error {
		if _, _, err := c.Find(patient(t), saved.ID); !strings.Contains(fmt.Sprint(err), snap.Packs[0].Name()) {
			return fmt.Errorf("the lookup did not name the pack: %w", err)
		}
		return nil
	})
	save(t, c, proposal(c, "north", "bob"))
}

func TestABackupFollowsThePacksAndIsRestored(t *testing.T) {
	t.Parallel()
	eachPlace(t, func(t *testing.T, archive pack.Archive) {
		t.Helper()
		cluster := startPacking(t, 1, archive)
		c, n, operator, tape := cluster.Client(), cluster.Nodes[0], cluster.NewClient(identity.Ledger), vfs.NewCrashableMem()
		_, err := c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: "kept"}}})
		require.NoError(t, err)
		take := func() {
			save(t, c, proposal(c, "north", "ann"))
			taken, err := backup.Take(t.Context(), operator, tape, "/backup", archive, quietly)
			require.NoError(t, err)
			tape = tape.CrashClone(vfs.CrashCloneCfg{})
			checked, err := backup.Check(t.Context(), tape, "/backup", nil, quietly)
			require.NoError(t, err)
			require.Equal(t, taken.Entries, checked.Entries)
		}
		take()
		outgrow(t, cluster) // the backup falls behind the snapshot
		take()
		behind, err := store.ReadSnapshot(tape, "/backup")
		require.NoError(t, err)
		for range 6 { // and then keeps ahead of it
			p := proposal(c, "south", "filler")
			p.Body = make([]byte, 4<<10)
			save(t, c, p)
		}
		awaitSnapshots(cluster, func(snap *store.Snapshot) bool { return snap.Index > behind.Index })
		take()
		take()
		snap, err := store.ReadSnapshot(tape, "/backup")
		require.NoError(t, err)
		require.Greater(t, snap.Index, behind.Index)
		found, err := backup.EverPut(t.Context(), tape, "/backup", func(kv ledger.KV) bool { return kv.Key == "kept" })
		require.NoError(t, err)
		require.True(t, found)

		want := append(audit(t, c), readAll(t, c, ledger.Query{Tenant: "south"})...)
		n.Wipe()
		restored, err := restore(t, tape, n)
		require.NoError(t, err)
		require.EqualValues(t, len(want), restored.Verdicts)
		n.Start()
		cluster.AwaitReady()
		require.Equal(t, want, append(audit(t, c), readAll(t, c, ledger.Query{Tenant: "south"})...))

		if archive == nil {
			require.NoError(t, tape.Remove("/backup/packs/"+snap.Packs[0].Name()))
			_, err = backup.Check(t.Context(), tape, "/backup", nil, quietly)
			require.ErrorContains(t, err, "the backup is damaged")
		}
	})
}
