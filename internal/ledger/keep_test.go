package ledger_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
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
		"by a worker": func(_ *testing.T, reader, writer *ledger.Client, _ ledger.Proposal) {
			reader.RequireAndKeep(writer.Mark())
		},
	} {
		t.Run(name, func(t *testing.T) {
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

func TestAHungDiskForMarksStopsNoVerdict(t *testing.T) {
	simtest.Test(t, testAHungDiskForMarksStopsNoVerdict)
}

func testAHungDiskForMarksStopsNoVerdict(t *testing.T) {
	var hangs atomic.Bool
	var hanging sync.WaitGroup
	hanging.Add(1)
	cluster := ledgertest.Start(t, 1)
	c := keeping(t, cluster, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		if hangs.Load() {
			hanging.Wait()
		}
		return nil
	})))
	defer hanging.Done()
	hangs.Store(true)
	for range 20 {
		save(t, c, proposal(c, "north", "ann"))
	}
}
