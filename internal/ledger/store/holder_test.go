package store

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
)

func TestALedgerThatHasStartedAfreshWaitsUntilTheHolderStandsStill(t *testing.T) {
	archive := new(packtest.Archive)
	f := newFixture(t)
	f.opts.Archive = archive
	purger := f.NewPurger(new(sync.Mutex), in(0))
	f.startEpoch(1)
	require.NoError(t, purger.Fence.Hold(t.Context(), time.Hour))
	f.startEpoch(2)
	require.ErrorIs(t, purger.Fence.Hold(t.Context(), time.Hour), ErrBehind)
	require.ErrorIs(t, purger.claim(t.Context()), ErrBehind)
	require.NoError(t, purger.Fence.Hold(t.Context(), 0))
	require.NoError(t, purger.claim(t.Context()))
}

func (f *fixture) startEpoch(id byte) {
	f.commit(entry.Command{Kind: entry.KindEpochV1, TimeMs: int64(id), Payload: []byte{7: id}})
}

func TestABucketThatLocksVersionsGainsFewOfTheHolder(t *testing.T) {
	archive, f := &packtest.Archive{Versioned: true}, newFixture(t)
	f.opts.Archive = archive
	archive.Locked.Store(true)
	purger := f.NewPurger(new(sync.Mutex), in(0))
	f.startEpoch(1)
	for n := range int64(200) {
		f.commit(saves(2 + n))
		require.NoError(t, purger.Fence.Hold(t.Context(), time.Hour))
	}
	earlier, err := archive.Earlier(t.Context(), "holder.json")
	require.NoError(t, err)
	require.Less(t, len(earlier), 110)

	// So another epoch waits for longer.
	f.startEpoch(2)
	purger.Fence.seenAt = time.Now().Add(-2 * time.Hour)
	require.ErrorIs(t, purger.Fence.Hold(t.Context(), time.Hour), ErrBehind)
	require.NoError(t, purger.Fence.Hold(t.Context(), time.Hour/seldom))
}

func TestAHolderInALockedBucketSaysAtOnceThatItsBackupHasCaughtUp(t *testing.T) {
	archive, f := &packtest.Archive{Versioned: true}, newFixture(t)
	f.opts.Archive = archive
	archive.Locked.Store(true)
	purger := f.NewPurger(new(sync.Mutex), in(0))
	f.startEpoch(1)
	for n := range int64(110) {
		purger.Fence.Ships = n == 109
		f.commit(saves(2 + n))
		require.NoError(t, purger.Fence.Hold(t.Context(), time.Hour))
	}
	holder, err := pack.ReadHolder(t.Context(), archive)
	require.NoError(t, err)
	require.True(t, holder.Seldom)
	require.True(t, holder.Ships, "or the next restart waits 15 minutes")
}

type addressed struct {
	*packtest.Archive
	address string
}

func (a addressed) String() string { return a.address }

func TestAnArchiveThatWasCopiedBeforeAnErasureIsPurgedOnceItIsUsed(t *testing.T) {
	t.Parallel()
	p, old, moved := newPurgedPast(t, 1, 120, 100, 101, 102, 103), new(packtest.Archive), new(packtest.Archive)
	s := mustOpenSmall(t, vfs.NewMem(), addressed{old, "old"})
	for _, upTo := range []int{100, len(p.entries)} {
		p.feed(t, s, upTo)
		require.NoError(t, shrink(t.Context(), s))
		for name, object := range old.Objects.Range {
			moved.Objects.LoadOrStore(name, object)
		}
	}
	require.NoError(t, s.Close())
	require.Positive(t, p.leftIn(t, moved))
	s = mustOpenSmall(t, s.opts.FS, addressed{moved, "moved"})
	defer s.Close()
	require.NoError(t, shrink(t.Context(), s))
	require.Zero(t, p.leftIn(t, moved))
}

func TestAPurgeReachesPacksThatOnlyAnotherWindowMade(t *testing.T) {
	t.Parallel()
	p, archive := newPurgedPast(t, 1, 120, 100, 101, 102, 103), &packtest.Archive{Versioned: true}
	other := p.fed(t, archive, 0)
	other.opts.Window /= 2
	p.feed(t, other, 100)
	require.NoError(t, shrink(t.Context(), other))
	s := p.fed(t, archive, len(p.entries))
	require.NoError(t, shrink(t.Context(), s))
	require.Zero(t, p.leftIn(t, archive))
	listed, err := pack.ListArchive(t.Context(), archive)
	require.NoError(t, err)
	strays := pack.Unnamed(listed, s.Snapshot().Packs)
	require.NotEmpty(t, strays, "what is not removed stays")

	archive.Locked.Store(true)
	require.Error(t, s.packs.Discard(t.Context(), &strays[0]))
	left, err := pack.ListVersions(t.Context(), archive)
	require.NoError(t, err)
	require.Equal(t, listed, left, "a deletion that was cut short hides nothing")
}

func TestAPurgeBelievesOnlyTheListing(t *testing.T) {
	t.Parallel()
	p, archive := newPurgedPast(t, 1, 120, 100, 101, 102, 103), &packtest.Archive{Versioned: true}
	s := p.fed(t, archive, 100)
	require.NoError(t, shrink(t.Context(), s))
	archive.Deaf.Store(true)
	p.feed(t, s, len(p.entries))
	require.ErrorContains(t, shrink(t.Context(), s), "still lists")
	archive.Deaf.Store(false)
	require.NoError(t, shrink(t.Context(), s))
	require.Zero(t, p.leftIn(t, archive))
}

func TestPurgingABackupLeavesACopyMadeOfHardLinks(t *testing.T) {
	t.Parallel()
	p, dir := newPurgedPast(t, 1, 120, 100), t.TempDir()
	snap := *p.fed(t, nil, len(p.entries)).Snapshot()
	require.NoError(t, snap.Write(vfs.Default, dir))
	require.NoError(t, os.Mkdir(filepath.Join(dir, "log"), 0o700))
	log := disklog.Open(vfs.Default, filepath.Join(dir, "log"), 0)
	defer log.Close()
	_, err := log.Replay(disklog.Start, entry.Position{}, func(*raftpb.Entry, uint64, disklog.Place) error { return nil })
	require.NoError(t, err)
	places, err := log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: []byte("secret")}, {Term: new(uint64(1)), Index: new(uint64(2))}}, 0)
	require.NoError(t, err)
	require.NoError(t, log.Sync())
	segments, err := filepath.Glob(filepath.Join(dir, "log", "*.log"))
	require.NoError(t, err)
	link := filepath.Join(dir, "link")
	require.NoError(t, os.Link(segments[0], link))

	snap.Start = places[1]
	require.NoError(t, snap.PurgeCopy(t.Context(), log, pack.Folder{FS: vfs.Default, Dir: filepath.Join(dir, PacksDir)}, 0))
	require.Equal(t, []string{link}, packtest.Stored{}.AddFolder(t, vfs.Default, dir).Holding([]byte("secret")))
}

func TestAnExpiryThatARestoreCutShortIsWholeInTheNext(t *testing.T) {
	whole := entry.Removal{ID: "day", Tenant: "north", UpTo: 2, Chain: [32]byte{2}, AtMs: recoveredMs - 1}
	f, list := newFixture(t), &Note{Founding: 1, List: entry.List{Removals: []entry.Removal{whole}}}
	for n := range int64(2) {
		f.commit(saves(1, proposal(1, 1, "ann"), proposal(1, 1+uint64(n), "bob")))
		missing, err := f.Missing(list)
		require.NoError(t, err)
		require.EqualValues(t, n+1, missing.Removals[0].UpTo)
		list.List = missing
	}
	require.Equal(t, whole, list.Removals[0])

	short := whole
	short.UpTo = 1 // as 0.4.0 listed it
	lines, err := (&Note{Founding: 1, List: entry.List{Removals: []entry.Removal{short, whole}}}).lines()
	require.NoError(t, err)
	joined, err := decodeNote(lines)
	require.NoError(t, err)
	require.Equal(t, []entry.Removal{whole}, joined.Removals)
}

func TestAFlippedBitInARunningReplicasListIsMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own := &Note{Founding: 5, List: entry.List{Removals: []entry.Removal{{ID: "0", Tenant: "north"}}}}
		keeper := NoteKeeper{FS: vfs.NewMem(), Path: "/note", Replica: "l1"}
		_, err := keeper.Keep(growing{own})
		require.NoError(t, err)
		for _, then := range []func(){
			func() { time.Sleep(2 * readBackEvery) },
			func() { own.Removals = append(own.Removals, entry.Removal{ID: "1", Tenant: "north"}) },
		} {
			content, err := disklog.ReadFile(keeper.FS, keeper.Path)
			require.NoError(t, err)
			content[len(content)/2] ^= 1
			require.NoError(t, disklog.WriteFile(keeper.FS, keeper.Path, content))
			then()
			_, err = keeper.Keep(growing{own})
			require.NoError(t, err)
			read, err := ReadNote(keeper.FS, keeper.Path)
			require.NoError(t, err)
			require.Equal(t, own.Removals, read.Removals)
		}
	})
}
