package disklog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

func numbered(index uint64, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: new(uint64(1)), Data: data}
}

func reopen(t *testing.T, fs vfs.FS) (*Log, [][]byte) {
	t.Helper()
	require.NoError(t, MakeDir(fs, "/log"))
	l, seen := Open(fs, "/log", 20_000), [][]byte{}
	_, err := l.Replay(Start, entry.Position{}, func(e *raftpb.Entry, _ uint64, _ Place) error {
		require.EqualValues(t, len(seen)+1, e.GetIndex())
		seen = append(seen, e.GetData())
		return nil
	})
	if _, damaged := errors.AsType[*GapError](err); damaged {
		err = l.SetAside()
	}
	require.NoError(t, err)
	return l, seen
}

func TestPowerCutsKeepAllThatWasSynced(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	fs, synced := vfs.NewCrashableMem(), [][]byte{}
	for range 100 {
		l, seen := reopen(t, fs)
		require.GreaterOrEqual(t, len(seen), len(synced))
		require.Equal(t, synced, seen[:len(synced)])
		synced = seen
		for range random.IntN(4) {
			data := bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(9000))
			_, err := l.Append([]*raftpb.Entry{numbered(uint64(len(synced))+1, data)}, 0)
			require.NoError(t, err)
			require.NoError(t, l.Sync())
			synced = append(synced, data)
		}
		// The power fails between a write and its sync.
		_, err := l.Append([]*raftpb.Entry{numbered(uint64(len(synced))+1, bytes.Repeat([]byte{7}, 9000))}, 0)
		require.NoError(t, err)
		_, err = l.file.WriteAt(l.buffer, int64(l.end.Offset)-int64(len(l.buffer)))
		require.NoError(t, err)
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
	}
}

func TestDamageCutsOffAndKeepsLaterSegments(t *testing.T) {
	fs := vfs.NewMem()
	l, _ := reopen(t, fs)
	var second Place
	for index := range uint64(5) {
		places, err := l.Append([]*raftpb.Entry{numbered(index+1, make([]byte, 15_000))}, 0)
		require.NoError(t, err)
		require.NoError(t, l.Sync())
		if index == 1 {
			second = places[0]
		}
	}
	file, err := fs.OpenReadWrite(l.path(1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{1}, int64(second.Data(100).Offset))
	require.NoError(t, err)
	_, err = l.Entry(2, second)
	require.ErrorIs(t, err, ErrDamaged)

	_, seen := reopen(t, fs)
	require.Len(t, seen, 1)
	names, err := fs.List("/log")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"0000000001.log", "0000000002.log", "0000000002.log.aside", "0000000003.log.aside"}, names)
}

func TestNoSoundFrameThatIsGivenUpGoesWithATrimOrALaterGap(t *testing.T) {
	fs := vfs.NewMem()
	l, _ := reopen(t, fs)
	write := func(index uint64, text string) Place {
		places, err := l.Append([]*raftpb.Entry{numbered(index, []byte(text))}, 0)
		require.NoError(t, errors.Join(err, l.Sync()))
		return places[0]
	}
	spoil := func(at Place) {
		require.NoError(t, l.overwrite([]byte{1}, at.Data(0)))
		l, _ = reopen(t, fs)
	}
	first, second := write(1, "first"), write(2, "second")
	write(3, "in the same segment")
	l, _ = reopen(t, fs)
	write(4, "in the next segment")
	spoil(second)
	write(2, "after the first gap")
	spoil(first)
	require.NoError(t, l.Trim(write(1, "kept")))

	names, err := l.Aside()
	require.NoError(t, err)
	var aside []byte
	for _, name := range names {
		content, err := ReadFile(fs, "/log/"+name)
		require.NoError(t, err)
		aside = append(aside, content...)
	}
	for _, text := range []string{"in the same segment", "in the next segment", "after the first gap"} {
		require.Contains(t, string(aside), text)
	}
}

func TestEveryAlteredBitIsNoticed(t *testing.T) {
	frame := AppendFrame(nil, numbered(3, []byte("data")), 2)
	for bit := range 8 * len(frame) {
		altered := bytes.Clone(frame)
		altered[bit/8] ^= 1 << (bit % 8)
		_, _, err := ReadFrame(bytes.NewReader(altered))
		require.ErrorIs(t, err, ErrDamaged)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(AppendFrame(nil, numbered(3, []byte("data")), 2))
	f.Fuzz(func(t *testing.T, b []byte) {
		if e, commit, err := ReadFrame(bytes.NewReader(b)); err == nil && commit <= e.GetIndex() {
			require.True(t, bytes.HasPrefix(b, appendFrame(nil, e, commit, b[12]&afterSync)))
		}
	})
}

// Linux reports a failed write-back once, and then takes the pages for clean:
// they can be read, and the next sync succeeds without writing them.
func TestWhatFailedToSyncIsNotReplayed(t *testing.T) {
	fs := vfs.NewMem()
	var failing bool
	l, _ := reopen(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})))
	for i, data := range []string{"kept", "doubtful"} {
		failing = i > 0
		_, err := l.Append([]*raftpb.Entry{numbered(uint64(i+1), []byte(data))}, 0)
		require.NoError(t, err)
		require.Equal(t, failing, l.Sync() != nil)
	}
	_, seen := reopen(t, fs)
	require.Equal(t, [][]byte{[]byte("kept")}, seen)
}
