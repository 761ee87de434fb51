package disklog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A writer appends seeded entries to a log that prepares its segments. No frame says that any is committed.
type writer struct {
	*Log
	random *rand.Rand
	// Of data, so many have been synced.
	data   [][]byte
	places []Place
	synced int
}

// replayed fails the test if the log is taken for damaged.
func replayed(t *testing.T, fs vfs.FS, random *rand.Rand) *writer {
	t.Helper()
	w := &writer{Log: Open(fs, "/log", 40_000), random: random, data: [][]byte{}}
	w.PrepareSegments()
	w.spare.written = leastWritten
	_, err := w.Replay(Start, entry.Position{}, func(e *raftpb.Entry, _ uint64, at Place) error {
		require.EqualValues(t, len(w.data)+1, e.GetIndex())
		w.data, w.places, w.synced = append(w.data, e.GetData()), append(w.places, at), w.synced+1
		return nil
	})
	require.NoError(t, err)
	return w
}

// write makes one write of a few entries, and waits for any spare, so that a seed always gives the same steps.
func (w *writer) write() error {
	var entries []*raftpb.Entry
	for range 1 + w.random.IntN(3) {
		data := make([]byte, w.random.IntN([]int{3, 600, 6000}[w.random.IntN(3)]))
		for i := range data {
			data[i] = byte(w.random.Uint32())
		}
		w.data = append(w.data, data)
		entries = append(entries, numbered(uint64(len(w.data)), data))
	}
	places, err := w.Append(entries, 0)
	if err == nil {
		err = w.Sync()
	}
	if err == nil {
		w.places, w.synced = append(w.places, places...), len(w.data)
	}
	w.spare.filler.Wait()
	return err
}

func newDisk(t *testing.T) *vfs.MemFS {
	t.Helper()
	disk := vfs.NewCrashableMem()
	require.NoError(t, MakeDir(disk, "/log"))
	return disk
}

// cutPower returns the disk with some of what is not synced: whole files and names, or single sectors, in any order.
func cutPower(t *testing.T, disk *vfs.MemFS, random *rand.Rand) *vfs.MemFS {
	t.Helper()
	percent := []int{0, 20, 50, 80, 100}[random.IntN(5)]
	all, left := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}), disk.CrashClone(vfs.CrashCloneCfg{})
	if random.IntN(3) == 0 {
		return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
	}
	names, err := left.List("/log")
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		written, _ := ReadFile(all, "/log/"+name) // It may have another name by now.
		for at := 0; at < len(written); at += sector {
			if random.IntN(100) < percent {
				require.NoError(t, overwrite(left, "/log/"+name, written[at:min(at+sector, len(written))], int64(at)))
			}
		}
	}
	return left
}

func TestAPowerCutAtAnyStepKeepsAllThatWasSyncedAndIsNeverTakenForDamage(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, disk, written, synced := rand.New(rand.NewPCG(seed, 1)), newDisk(t), [][]byte{}, 0
			for range 8 {
				var w *writer
				var cut *vfs.MemFS
				var steps sync.Mutex
				left, power := 1+random.IntN(60), rand.New(rand.NewPCG(random.Uint64(), 2))
				w = replayed(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					steps.Lock()
					defer steps.Unlock()
					if w != nil && (op.Kind.ReadOrWrite() == errorfs.OpIsWrite || op.Kind == errorfs.OpFileClose) {
						if left--; left == 0 {
							cut = cutPower(t, disk, power)
						}
					}
					return nil
				})), random)
				require.GreaterOrEqual(t, len(w.data), synced)
				require.Equal(t, written[:len(w.data)], w.data)
				for synced = w.synced; cut == nil; {
					synced = w.synced
					require.NoError(t, w.write())
				}
				require.NoError(t, w.Close())
				disk, written = cut, w.data
			}
		})
	}
}

// overZeros returns a log whose last writes were made over zeros.
func overZeros(t *testing.T, disk vfs.FS, seed uint64) *writer {
	t.Helper()
	w := replayed(t, disk, rand.New(rand.NewPCG(seed, 3)))
	for w.zeros == 0 || w.places[len(w.places)-7].Segment != w.end.Segment {
		for range 7 {
			require.NoError(t, w.write())
		}
	}
	require.NoError(t, w.Close())
	return w
}

// harm damages a frame, and reports whether that changed it.
func (w *writer) harm(t *testing.T, disk vfs.FS, victim int, zeros bool) bool {
	t.Helper()
	at, size := w.places[victim], frameHeader+len(w.data[victim])
	content, err := ReadFile(disk, w.path(at.Segment))
	require.NoError(t, err)
	frame := bytes.Clone(content[at.Offset:][:size])
	switch i := w.random.IntN([]int{frameHeader, size}[w.random.IntN(2)]); {
	case !zeros:
		frame[i] ^= 1 << w.random.IntN(8)
	case w.random.IntN(2) == 0:
		clear(frame)
	default:
		start := i - (int(at.Offset)+i)%sector
		clear(frame[max(start, 0):min(start+sector, size)])
	}
	changed := !bytes.HasPrefix(content[at.Offset:], frame)
	require.NoError(t, overwrite(disk, w.path(at.Segment), frame, int64(at.Offset)))
	return changed
}

func TestDamageToASyncedEntryIsNeverTakenForTheEnd(t *testing.T) {
	for seed := range uint64(300) {
		disk := newDisk(t)
		w := overZeros(t, disk, seed)
		victim := len(w.data) - 1 - w.random.IntN(3)*w.random.IntN(3)
		if !w.harm(t, disk, victim, seed%2 == 0) {
			continue
		}
		gap := findGap(t, w.Log)
		require.NotNil(t, gap, "seed %d", seed)
		from, to := gap.Wanted()
		if to.Index == 0 {
			require.Equal(t, len(w.data)-1, victim, "seed %d: only the last frame's header is beyond proof", seed)
			continue
		}
		var copies []*raftpb.Entry
		for index := from; index <= to.Index; index++ {
			copies = append(copies, numbered(index, w.data[index-1]))
		}
		require.NoError(t, gap.Fill(copies))
		require.Equal(t, w.data, replayed(t, disk, nil).data, "seed %d", seed)
	}
}

// A power cut loses the seal. Zeros in the last write are then all that can pass for a torn one.
func TestDamageIsNoticedAfterAPowerCutToo(t *testing.T) {
	for seed := range uint64(300) {
		disk := newDisk(t)
		w := overZeros(t, disk, seed)
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		victim, zeros := len(w.data)-1, seed%2 == 0
		if zeros {
			victim -= 3 + w.random.IntN(3)
		}
		// A header that ends a few bytes into a sector has only its commit index there, which is zero here.
		if beyond := (w.places[victim].Offset + frameHeader) % sector; beyond > 8 && w.harm(t, disk, victim, zeros) {
			require.NotNil(t, findGap(t, Open(disk, "/log", 0)), "seed %d", seed)
		}
	}
}

func TestTheZerosAfterTheLastWriteAreNoTornWrite(t *testing.T) {
	disk := newDisk(t)
	w := overZeros(t, disk, 1)
	stat, err := disk.Stat(w.path(w.end.Segment))
	require.NoError(t, err)
	require.GreaterOrEqual(t, stat.Size(), int64(w.segmentSize))
	dropped, err := Open(disk, "/log", 0).Replay(Start, entry.Position{}, func(*raftpb.Entry, uint64, Place) error { return nil })
	require.NoError(t, err)
	require.Zero(t, dropped)
}

func TestALogThatCannotPrepareASegmentGoesOn(t *testing.T) {
	synctest.Test(t, testALogThatCannotPrepareASegment)
}

func testALogThatCannotPrepareASegment(t *testing.T) {
	disk := newDisk(t)
	w := replayed(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == "/log/"+spareFile && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})), rand.New(rand.NewPCG(1, 1)))
	for range 100 {
		require.NoError(t, w.write())
		require.Zero(t, w.zeros)
	}
	require.NoError(t, w.Close())
	require.Equal(t, w.data, replayed(t, disk, nil).data)
}
