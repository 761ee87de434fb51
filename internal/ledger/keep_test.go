package ledger_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
)

func TestTheMarkOfAVerdictThatWasOnlyReadOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(t *testing.T, reader, writer *ledger.Client, p ledger.Proposal){
		"by a look-up": func(t *testing.T, reader, _ *ledger.Client, p ledger.Proposal) {
			t.Helper()
			_, found, err := reader.Find(patient(t), p.ID)
			require.NoError(t, err)
			require.True(t, found)
		},
		"by a worker": func(t *testing.T, reader, writer *ledger.Client, _ ledger.Proposal) {
			t.Helper()
			require.NoError(t, reader.RequireAndKeep(patient(t), writer.Mark()))
		},
		"in a page": func(t *testing.T, reader, _ *ledger.Client, p ledger.Proposal) {
			t.Helper()
			page, err := reader.Read(patient(t), ledger.Query{Tenant: p.Tenant, Limit: 1})
			require.NoError(t, err)
			require.Len(t, page.Saved, 1)
		},
	} {
		simtest.Run(t, name, func(t *testing.T) {
			cluster, disk := ledgertest.Start(t, 1), vfs.NewCrashableMem()
			reader, writer, rollBack := keeping(t, cluster, disk), cluster.Client(), copyMachines(cluster.Nodes...)
			p := proposal(writer, "north", "ann")
			save(t, writer, p)
			read(t, reader, writer, p)
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			reader.Close()
			writer.Close()
			rollBack()
			requireRefusal(t, keeping(t, cluster, disk), p)
		})
	}
}

// A sickDisk calls its fault, if it has one, at each sync.
type sickDisk struct {
	*vfs.MemFS
	fault atomic.Pointer[func() error]
}

func (d *sickDisk) fs() vfs.FS {
	return errorfs.Wrap(d.MemFS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fault := d.fault.Load(); fault != nil && op.Kind == errorfs.OpFileSyncData {
			return (*fault)()
		}
		return nil
	}))
}

func awaitDisk(cluster *ledgertest.Cluster, c *ledger.Client, slow bool) {
	cluster.Await(func() error {
		if is, err := c.MarksDisk(); is != slow || err != nil {
			return errors.Join(errors.New("the disk is not yet judged rightly"), err)
		}
		return nil
	})
}

func TestASlowMarksDiskIsNotTheLedgersWait(t *testing.T) {
	simtest.Test(t, testASlowMarksDiskIsNotTheLedgersWait)
}

func testASlowMarksDiskIsNotTheLedgersWait(t *testing.T) {
	const slowSync = 900 * time.Millisecond
	cluster, disk := ledgertest.Start(t, 1), &sickDisk{MemFS: vfs.NewCrashableMem()}
	c := keeping(t, cluster, disk.fs())
	save(t, c, proposal(c, "north", "ann"))
	c.Load()
	require.False(t, c.Hindered())
	disk.fault.Store(new(func() error { return sleep.For(t.Context(), slowSync) }))
	began := time.Now()
	save(t, c, proposal(c, "north", "bob"))
	require.GreaterOrEqual(t, time.Since(began), slowSync, "the verdict waits for its mark")
	load := c.Load()
	require.Equal(t, 1, load.Served)
	require.Less(t, load.Wait, slowSync/2)
	for range 3 { // One slow sync does not make a disk slow.
		save(t, c, proposal(c, "north", "bob"))
	}
	require.True(t, c.Hindered(), "its refusals must not speak for other coordinators")
}

func TestNoVerdictIsReturnedWithoutItsMark(t *testing.T) {
	t.Parallel()
	for _, hangs := range []bool{false, true} {
		simtest.Run(t, map[bool]string{false: "the disk fails", true: "the disk hangs"}[hangs], func(t *testing.T) {
			cluster, disk := ledgertest.Start(t, 1), &sickDisk{MemFS: vfs.NewCrashableMem()}
			c, other := keeping(t, cluster, disk.fs()), cluster.Client()
			earlier := proposal(c, "north", "ann")
			save(t, c, earlier)
			rollBack := copyMachines(cluster.Nodes...)

			mended := make(chan struct{})
			mend := sync.OnceFunc(func() { close(mended) })
			defer mend()
			disk.fault.Store(new(func() error {
				if hangs {
					<-mended
				}
				return syscall.EIO
			}))
			p := proposal(c, "north", "bob")
			_, err := c.Save(patient(t), p)
			require.ErrorIs(t, err, entry.ErrMarkNotKept)
			saved := save(t, other, p)
			require.False(t, saved.First, "the ledger has it")
			_, err = c.Save(patient(t), p)
			require.ErrorIs(t, err, entry.ErrMarkNotKept)
			_, _, err = c.Find(patient(t), p.ID)
			require.ErrorIs(t, err, entry.ErrMarkNotKept)
			_, err = c.Latest(patient(t), ledger.Query{Tenant: "north", Limit: 1})
			require.ErrorIs(t, err, entry.ErrMarkNotKept)
			require.ErrorIs(t, c.RequireAndKeep(patient(t), other.Mark()), entry.ErrMarkNotKept)
			_, err = c.MarksDisk()
			require.ErrorIs(t, err, entry.ErrMarkNotKept)
			_, found, err := c.Find(patient(t), earlier.ID)
			require.NoError(t, err, "a verdict whose mark is on disk waits for no other")
			require.True(t, found)

			disk.fault.Store(nil)
			mend()
			awaitDisk(cluster, c, false)
			require.Equal(t, saved.Seq, save(t, c, p).Seq)
			afterPowerCut := disk.CrashClone(vfs.CrashCloneCfg{})
			c.Close()
			other.Close()
			rollBack()
			requireRefusal(t, keeping(t, cluster, afterPowerCut), p)
		})
	}
}

func TestAFileOfMarksThatIsDeletedIsMadeAgain(t *testing.T) {
	simtest.Test(t, testAFileOfMarksThatIsDeletedIsMadeAgain)
}

func testAFileOfMarksThatIsDeletedIsMadeAgain(t *testing.T) {
	cluster, disk := ledgertest.Start(t, 1), vfs.NewCrashableMem()
	cluster.Client().Close()
	c, rollBack := keeping(t, cluster, disk), copyMachines(cluster.Nodes...)
	require.NoError(t, errors.Join(disk.Remove("/"+ledger.MarksFile), disklog.SyncDir(disk, "/")))
	p := proposal(c, "north", "ann")
	save(t, c, p)
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	c.Close()
	rollBack()
	requireRefusal(t, keeping(t, cluster, disk), p)
}

func TestASlowDiskForMarksIsNoticedAndSoIsItsCure(t *testing.T) {
	simtest.Test(t, testASlowDiskForMarksIsNoticedAndSoIsItsCure)
}

func testASlowDiskForMarksIsNoticedAndSoIsItsCure(t *testing.T) {
	cluster, disk := ledgertest.Start(t, 1), &sickDisk{MemFS: vfs.NewMem()}
	c := keeping(t, cluster, disk.fs())
	disk.fault.Store(new(func() error { return sleep.For(t.Context(), 250*time.Millisecond) }))
	for range 3 {
		save(t, c, proposal(c, "north", "ann"))
	}
	slow, _ := c.MarksDisk()
	require.True(t, slow)
	disk.fault.Store(nil)
	awaitDisk(cluster, c, false) // with no more saves
}
