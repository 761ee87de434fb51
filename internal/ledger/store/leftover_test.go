package store

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/search"
)

func (l *indexed) holding(text string) []string {
	return packtest.Stored{}.AddArchive(l.t, l.archive.Archive).Holding([]byte(text))
}

// packAll puts the removals so far in the snapshot, and purges none.
func (l *indexed) packAll() {
	l.commit(saves(l.Applied().TimeMs + 10))
	for packed := true; packed; {
		var err error
		packed, err = l.Pack(l.t.Context(), l.Applied().Index)
		require.NoError(l.t, errors.Join(err, l.Tidy(l.t.Context())))
	}
}

func purgeOf(subject string) pack.Purge {
	due := []entry.Removal{{Tenant: "north", Subject: entry.SubjectHash("north", subject), UpTo: 99}}
	return pack.Purge{Removals: pack.NewRemovals(due), Due: due}
}

// without returns a whole pack as a backup has it after an erasure.
func without(t *testing.T, subject string, info pack.Info, whole []byte) []byte {
	t.Helper()
	apart := new(packtest.Archive)
	apart.Objects.Store(info.Name(), whole)
	require.NoError(t, pack.Folder{Archive: apart}.PurgeStray(t.Context(), info, purgeOf(subject)))
	purged, err := pack.ReadObject(t.Context(), apart, info.Name())
	require.NoError(t, err)
	return purged
}

func TestAStrayIsNotPurgedWhileItsDeletedSlicesAreLocked(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	l.packs.LeastSliced = 1
	l.fill(1)
	require.NoError(t, l.settle())
	stray := pack.Info{Sum: l.Snapshot().Packs[0].Sum}
	l.archive.Locked.Store(true)
	require.ErrorIs(t, l.packs.Discard(t.Context(), &stray), pack.ErrKept)
	require.NotEmpty(t, l.holding("guest 0."))
	require.ErrorIs(t, l.packs.PurgeStray(t.Context(), stray, purgeOf("guest 0.")), pack.ErrKept)
	l.archive.Locked.Store(false)
	require.NoError(t, l.packs.Discard(t.Context(), &stray))
	require.NoError(t, l.packs.PurgeStray(t.Context(), stray, purgeOf("guest 0.")))
	require.Empty(t, l.holding("guest 0."))
}

func TestAWholePackThatIsPutBackHidesNoSlicesFromAPurge(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	l.packs.LeastSliced = 1
	l.fill(1)
	l.packAll()
	info := l.Snapshot().Packs[0]
	whole, err := disklog.ReadFile(l.opts.FS, l.packs.Path(&info))
	require.NoError(t, errors.Join(err, l.settle()))
	l.archive.Objects.Delete(info.Name())
	l.remove("guest 0.", len(l.wagers))
	require.True(t, pack.Lost(l.settle()))
	l.archive.Objects.Store(info.Name(), without(t, "guest 0.", info, whole))
	require.NoError(t, l.settle())
	require.NoError(t, l.packs.UseArchived(t.Context(), &info, func(r *pack.Reader) error {
		require.True(t, r.Sliced(), "the old slices have not been replaced")
		return r.Check(t.Context())
	}))
	require.Empty(t, l.holding("guest 0."))
}

func TestAResumedPassLeavesTheEntryThatALaterErasureNeeds(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	l.save(wager{subject: "ann.", context: "first."}, wager{subject: "ann.", context: "second."}, wager{subject: "bob.", context: "third."})
	l.fill(leastIndexed)
	require.NoError(t, l.settle())

	// The archive fails for one replica just after it has purged the pack of the first erasure.
	l.remove("ann.", 1)
	l.packAll()
	resuming := l.newIndexer().Purger
	l.archive.Fault.Store(new(func(context.Context) error {
		if _, visited := resuming.passed.Load(l.Snapshot().Packs[0].Sum); visited {
			return io.ErrClosedPipe
		}
		return nil
	}))
	require.ErrorIs(t, resuming.Purge(t.Context()), io.ErrClosedPipe)

	// It fails for a peer that has purged the current version of the second, and not the earlier one.
	l.remove("ann.", 2)
	before, _ := l.archive.Objects.Load(l.Snapshot().Packs[0].Name())
	l.archive.Fault.Store(new(func(context.Context) error {
		if now, _ := l.archive.Objects.Load(l.Snapshot().Packs[0].Name()); !assert.ObjectsAreEqual(before, now) {
			return io.ErrClosedPipe
		}
		return nil
	}))
	require.ErrorIs(t, l.settle(), io.ErrClosedPipe)

	l.archive.Fault.Store(nil)
	require.NoError(t, resuming.Purge(t.Context()))
	require.Zero(t, resuming.Pending())
	l.requireForgotten()
}

// A history whose clocks were ahead has higher revisions than the one that replaces it.
func TestALostHistorysSegmentVouchesForNoExpiry(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	l.fill(leastIndexed)
	require.NoError(t, l.settle())
	l.remove("", 1)
	l.packAll()
	lost := &search.Segment{Description: search.Description{History: laterHistory, ExpiredRev: laterHistory.Floor(), Packs: [][32]byte{l.Snapshot().Packs[0].Sum}}}
	require.Empty(t, l.newIndexer().Purger.knownPacks().current(lost))
}

func TestALostPackThatIsPutBackPurgedLeavesNoContextInTheIndex(t *testing.T) {
	l := newIndexed(t)
	l.fill(leastIndexed)
	require.NoError(t, l.settle())
	info := l.Snapshot().Packs[4]
	whole, err := pack.ReadObject(t.Context(), l.archive, info.Name())
	require.NoError(t, err)
	l.archive.Objects.Delete(info.Name())
	l.remove("bettor 4.", len(l.wagers))
	require.True(t, pack.Lost(l.settle()))
	l.archive.Objects.Store(info.Name(), without(t, "bettor 4.", info, whole))
	require.NoError(t, l.settle())
	l.requireForgotten()
}

func TestAnUploadThatWasCutShortIsFinishedWhileErasuresWaitForTheOperator(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	l.packs.LeastSliced = 1
	l.fill(1)
	l.packAll()
	info := l.Snapshot().Packs[0]
	purger := l.NewPurger(new(sync.Mutex), in(0))
	l.startEpoch(1)
	require.NoError(t, purger.Fence.Hold(t.Context(), 0))
	require.NoError(t, purger.newJob().upload(t.Context(), &info))
	uploaded, err := l.archive.List(t.Context(), "slice-")
	require.NoError(t, err)
	l.archive.Objects.Delete(slices.Max(uploaded))

	l.startEpoch(2)
	require.NoError(t, purger.Fence.Hold(t.Context(), 0))
	l.remove("guest 0.", len(l.wagers))
	l.packAll()
	require.ErrorIs(t, purger.claim(t.Context()), ErrRestarted)

	archiveAll(t, purger)
	require.NoError(t, l.packs.UseArchived(t.Context(), &info, func(r *pack.Reader) error { return r.Check(t.Context()) }))
	l.requireFound()
}
