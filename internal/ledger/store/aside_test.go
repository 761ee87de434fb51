package store

import (
	"bytes"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
)

func TestFilesThatWereMovedAsideStayUntilAPurge(t *testing.T) {
	t.Parallel()
	p, disk, secret := newPurgedPast(t, 1, 120, 100, 101, 102, 103), vfs.NewMem(), []byte("moved aside")
	s := mustOpenSmall(t, disk, nil)
	defer s.Close()
	require.NoError(t, disk.MkdirAll("/damaged-1-2.aside", 0o700))
	for _, path := range []string{"/damaged-1-2.aside/snapshot", "/log/0000000009.log.aside"} {
		require.NoError(t, disklog.WriteFile(disk, path, bytes.Clone(secret))) // Under the race detector this disk spoils what it is given.
	}
	left := func() []string { return packtest.Stored{}.AddFolder(t, disk, "/").Holding(secret) }
	p.feed(t, s, 90)
	require.NoError(t, shrink(t.Context(), s))
	require.Len(t, left(), 2)

	p.feed(t, s, len(p.entries))
	s.pack(t)
	require.NoError(t, s.Tidy(t.Context()))
	recovering := s.NewPurger(new(sync.Mutex), func() (entry.History, bool) { return founding, false })
	require.ErrorIs(t, recovering.Purge(t.Context()), ErrBehind)
	require.Len(t, left(), 2)
	require.NoError(t, shrink(t.Context(), s))
	require.Empty(t, left())
}

func TestFilesThatWereMovedAsideOutlastTheRemovalsThatHadLeftThem(t *testing.T) {
	t.Parallel()
	p := newPurgedPast(t, 1, 120, 100, 101, 102, 103)
	for _, fetched := range []bool{false, true} {
		disk := vfs.NewMem()
		fill := func() *Store {
			s := mustOpenSmall(t, disk, nil)
			p.feed(t, s, len(p.entries))
			require.NoError(t, shrink(t.Context(), s))
			return s
		}
		s := fill()
		if fetched {
			_, err := s.Fetch(t.Context(), SourceAt(disk, "/"))
			require.NoError(t, err)
		}
		require.NoError(t, s.Close())
		aside, err := MoveAside(disk, "/", 1)
		require.NoError(t, err)
		require.NoError(t, fill().Close())
		_, err = disk.Stat(disk.PathJoin(aside, SnapshotFile))
		require.Equal(t, fetched, err != nil, "only a peer's packs may hold what was purged here")
	}
}

func TestTheSoundLinesOfADamagedListAreKept(t *testing.T) {
	lineOf := func(founding uint64, id string) Note {
		return Note{Founding: founding, List: entry.List{Removals: []entry.Removal{{ID: id, Tenant: "north"}}}}
	}
	only := lineOf(5, "only here")
	damaged := strings.Replace(linesOf(t, lineOf(5, "spoilt"), only, lineOf(6, "foreign")), "spoilt", "spoilu", 1)
	keeper := NoteKeeper{FS: vfs.NewMem(), Path: "/note", Replica: "l1"}
	require.NoError(t, disklog.WriteFile(keeper.FS, keeper.Path, []byte(damaged)))
	aside, err := keeper.Keep(growing{&Note{Founding: 5}})
	require.NoError(t, err)
	read, err := ReadNote(keeper.FS, keeper.Path)
	require.NoError(t, err)
	require.Equal(t, only.Removals, read.Removals)

	restoring := Note{Founding: 5}
	named, err := restoring.AddAside(keeper.FS, keeper.Path)
	require.NoError(t, err)
	require.Equal(t, []any{[]string{aside}, only.Removals}, []any{named, restoring.Removals})
}

func TestAnErasureUnderALeastAgeCoversOldVerdictsThatARestoreBringsBack(t *testing.T) {
	erasure := entry.Removal{Tenant: "north", Subject: entry.SubjectHash("north", "ann"), UpTo: 2, LostUpTo: 100, KeptFromMs: 50}
	purge := pack.Purge{Removals: pack.NewRemovals([]entry.Removal{erasure}), Due: []entry.Removal{erasure}}
	redacts := func(seq uint64, timeMs int64) bool {
		var v pack.Verdict
		v.Tenant, v.Subject, v.Seq, v.TimeMs, v.Body = "north", "ann", seq, timeMs, []byte("whole")
		return purge.Redact(&v)
	}
	require.Equal(t, []bool{true, false, false}, []bool{redacts(3, 49), redacts(4, 50), redacts(101, 49)})
	require.True(t, purge.Concerns(&pack.Info{Spans: []pack.Span{{Tenant: "north", First: 3, Last: 4}}}))
}

func TestAChangeThatARestoreLeftOutStaysOutInAnyOrderOfTheLists(t *testing.T) {
	f, disk := newFixture(t), vfs.NewMem()
	made := Note{Founding: 5, List: entry.List{Lasting: []entry.Lasting{{ID: "a", Writes: []entry.Write{{Key: "intruder", Value: []byte{1}}}}}}}
	leftOut := Note{Founding: 5, List: entry.List{Lasting: []entry.Lasting{{ID: "a"}}}}
	require.NoError(t, errors.Join(made.Write(disk, "/old"), leftOut.Write(disk, "/new"), made.Write(disk, "/both")))
	require.NoError(t, (&NoteKeeper{FS: disk, Path: "/both", Replica: "l1"}).Add(&leftOut))
	for _, paths := range [][]string{{"/old", "/new"}, {"/new", "/old"}, {"/both"}} {
		all, err := ReadNote(disk, paths...)
		require.NoError(t, err)
		lacking, err := f.Lacks(all.List)
		require.NoError(t, err)
		require.Len(t, lacking.Lasting, 1)
		require.Empty(t, lacking.Lasting[0].Writes, paths)
	}
}

func TestAnOlderFileThatIsPutBackIsPurgedBeforeItIsArchived(t *testing.T) {
	t.Parallel()
	p, disk, archive := newPurgedPast(t, 1, 120, 100, 101, 102, 103), vfs.NewMem(), new(packtest.Archive)
	s := mustOpenSmall(t, disk, archive)
	defer s.Close()
	p.feed(t, s, 90)
	s.pack(t)
	older := map[string][]byte{}
	for _, info := range s.Snapshot().Packs {
		content, err := disklog.ReadFile(disk, s.packs.Path(&info))
		require.NoError(t, err)
		older[s.packs.Path(&info)] = content
	}
	p.feed(t, s, len(p.entries))
	s.pack(t)
	require.NoError(t, s.Tidy(t.Context()))
	purger := s.NewPurger(new(sync.Mutex), in(founding))
	require.NoError(t, purger.Purge(t.Context()))
	for path, content := range older {
		require.NoError(t, disklog.WriteFile(disk, path, content))
	}
	for range s.Snapshot().Packs {
		_, err := purger.Archive(t.Context())
		require.NoError(t, err)
	}
}
