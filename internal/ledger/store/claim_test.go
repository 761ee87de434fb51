package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
)

const restored = entry.History(18e11)

// fed returns a store that has applied so many entries, and packed them.
func (p *past) fed(t *testing.T, archive pack.Archive, upTo int) *Store {
	t.Helper()
	s := mustOpenSmall(t, vfs.NewMem(), archive)
	t.Cleanup(func() { s.Close() })
	p.feed(t, s, upTo)
	s.pack(t)
	return s
}

func (s *Store) pack(t *testing.T) {
	t.Helper()
	for packed := true; packed; {
		var err error
		packed, err = s.Pack(t.Context(), s.Applied().Index)
		require.NoError(t, err)
	}
}

func (p *purgedPast) leftIn(t *testing.T, archive *packtest.Archive) (left int) {
	t.Helper()
	stored := packtest.Stored{}.AddArchive(t, archive)
	for id := range p.removed {
		left += min(1, len(stored.Holding(secretOf(id))))
	}
	return left
}

func TestAReturningReplicaPutsNothingBack(t *testing.T) {
	t.Parallel()
	p, archive := newPurgedPast(t, 1, 120, 100, 101, 102, 103), new(packtest.Archive)
	returning := p.fed(t, archive, 100)
	require.NoError(t, shrink(t.Context(), p.fed(t, archive, len(p.entries))))
	before := maps.Collect(archive.Objects.Range)
	require.Error(t, shrink(t.Context(), returning))
	p.feed(t, returning, len(p.entries))
	_, err := returning.NewPurger(new(sync.Mutex), in(founding)).Archive(t.Context())
	require.ErrorIs(t, err, ErrBehind, "it has applied the removals, and not yet cut its log after them")
	require.Equal(t, before, maps.Collect(archive.Objects.Range))
	require.NoError(t, shrink(t.Context(), returning))
	p.requirePurged(t, returning, archive)
}

// slow runs something after a put has been sent, and before it lands.
type slow struct {
	*packtest.Archive
	meanwhile func()
}

func (s *slow) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if strings.HasSuffix(name, ".pack") {
		if _, err := io.Copy(io.Discard, io.NewSectionReader(content, 0, size)); err != nil {
			return err
		}
		s.meanwhile()
	}
	return s.Archive.Put(ctx, name, content, size)
}

func TestAPutThatAPurgeOvertookIsPurgedEvenIfItsReplicaTakesASnapshot(t *testing.T) {
	t.Parallel()
	p, archive := newPurgedPast(t, 1, 120, 100, 101, 102, 103), new(packtest.Archive)
	peer := p.fed(t, archive, len(p.entries))
	late := mustOpenSmall(t, vfs.NewMem(), &slow{archive, sync.OnceFunc(func() { require.NoError(t, shrink(t.Context(), peer)) })})
	p.feed(t, late, 100)
	require.Error(t, shrink(t.Context(), late))
	require.Positive(t, p.leftIn(t, archive))
	snap, err := late.Fetch(t.Context(), SourceAt(peer.opts.FS, "/"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(late.Install(snap), late.Close()))
	late = mustOpenSmall(t, late.opts.FS, archive)
	defer late.Close()
	p.feed(t, late, len(p.entries))
	require.NoError(t, shrink(t.Context(), late))
	p.requireShown(t, late)
	p.requirePurged(t, late, archive)
}

func TestARecoveredLedgerOnlyReadsTheArchiveUntilItTakesOver(t *testing.T) {
	t.Parallel()
	p, archive := newPurgedPast(t, 1, 60, 58, 59), new(packtest.Archive)
	original, rehearsal := p.fed(t, archive, 58), p.fed(t, archive, 58)
	require.ErrorContains(t, shrinkIn(t.Context(), rehearsal, restored), "take-archive", "nobody has claimed it")
	require.NoError(t, errors.Join(shrink(t.Context(), original), shrink(t.Context(), rehearsal)))
	before := maps.Collect(archive.Objects.Range)
	p.feed(t, rehearsal, len(p.entries))
	require.ErrorContains(t, shrinkIn(t.Context(), rehearsal, restored), "belongs to another ledger")
	require.Equal(t, before, maps.Collect(archive.Objects.Range))
	p.requireShown(t, rehearsal)

	_, err := pack.Claim{Turn: 2, History: restored}.Make(t.Context(), archive)
	require.NoError(t, err)
	require.NoError(t, shrinkIn(t.Context(), rehearsal, restored))
	p.requirePurged(t, rehearsal, archive)
	p.feed(t, original, len(p.entries))
	require.ErrorContains(t, shrink(t.Context(), original), "belongs to another ledger")
}

func TestAPurgeIsPendingUntilEarlierVersionsHaveGone(t *testing.T) {
	t.Parallel()
	p, archive := newPurgedPast(t, 1, 120, 100, 101, 102, 103), &packtest.Archive{Versioned: true}
	s := p.fed(t, archive, 100)
	require.NoError(t, shrink(t.Context(), s))
	archive.Locked.Store(true)
	p.feed(t, s, len(p.entries))
	require.ErrorIs(t, shrink(t.Context(), s), pack.ErrKept)
	purger := s.NewPurger(new(sync.Mutex), in(founding))
	require.ErrorIs(t, purger.Purge(t.Context()), pack.ErrKept)
	require.Positive(t, purger.Pending())
	p.requireShown(t, s)
	archive.Locked.Store(false)
	require.NoError(t, shrink(t.Context(), s))
	p.requirePurged(t, s, archive)
}

func TestAnEarlierVersionStaysWhileItMayBeTheLastGoodCopy(t *testing.T) {
	t.Parallel()
	p, archive := newPurgedPast(t, 1, 120, 100), &packtest.Archive{Versioned: true}
	s := p.fed(t, archive, 100)
	require.NoError(t, shrink(t.Context(), s))
	names := archive.Names()
	for _, name := range names {
		require.NoError(t, archive.Put(t.Context(), name, strings.NewReader("spoilt"), 6))
	}
	p.feed(t, s, len(p.entries))
	purge := pack.Purge{Removals: &s.removals, Due: s.removals.Between(0, s.Applied().Rev)}
	for _, info := range s.Snapshot().Packs {
		_ = s.packs.PurgeEarlier(t.Context(), &info, purge)
		versions, err := archive.Earlier(t.Context(), info.Name())
		require.NoError(t, err)
		require.Len(t, versions, 1)
	}
}

func TestAReplicaTakesASnapshotWhateverAilsTheArchiveAndDoesNotClaimTheWrongOne(t *testing.T) {
	t.Parallel()
	p, wrong := newPast(1, 100), new(packtest.Archive)
	peer, emptied := p.fed(t, new(packtest.Archive), 100), p.fed(t, wrong, 0)
	require.NoError(t, shrink(t.Context(), peer))
	wrong.Fault.Store(new(func(context.Context) error {
		t.Error("the archive was asked")
		return t.Context().Err()
	}))
	snap, err := emptied.Fetch(t.Context(), SourceAt(peer.opts.FS, "/"))
	require.NoError(t, err)
	wrong.Fault.Store(nil)
	emptied.Snapshots.current.Store(snap)
	_, err = emptied.NewPurger(new(sync.Mutex), in(founding)).Fence.CheckClaim(t.Context())
	require.ErrorContains(t, err, "lacks this ledger's packs")
}

func TestAForgottenKeyLeavesTheIndexsManifest(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	f := &fixture{t: t, fs: disk, Store: mustOpenSmall(t, disk, nil)}
	defer func() { f.Close() }()
	erasure, err := (&entry.Removal{Tenant: "north", Subject: [32]byte{1}}).KV()
	require.NoError(t, err)
	commit := func(txn entry.Txn) {
		f.commit(entry.Command{Kind: entry.KindTxn, Payload: txn.Append(nil, entry.TxnID{byte(f.Applied().Index)})})
	}
	// Values this large end files between them, so that their keys are the files' bounds.
	for n := range 6 {
		commit(entry.Txn{Put: []entry.KV{{Key: fmt.Sprint("server/secret", n), Value: make([]byte, 2<<20)}}})
	}
	require.NoError(t, f.index.Flush())
	holding := func() string {
		return strings.Join(packtest.Stored{}.AddFolder(t, f.fs, f.path("index")).Holding([]byte("secret")), " ")
	}
	require.Contains(t, holding(), "MANIFEST")
	for n := range 6 {
		commit(entry.Txn{Delete: []string{fmt.Sprint("server/secret", n)}})
		commit(entry.Txn{Put: []entry.KV{erasure}, Delete: []string{fmt.Sprint("server/secret", n)}})
	}
	for range 200 {
		f.commit(saves(1))
	}
	f.pack(t)
	require.NoError(t, errors.Join(f.Tidy(t.Context()), f.index.purge(t.Context(), 1)))
	require.Eventually(t, func() bool { return holding() == "" }, 10*time.Second, time.Millisecond)
	applied := f.Applied().Index
	f.reopen()
	require.Equal(t, applied, f.Applied().Index)
}
