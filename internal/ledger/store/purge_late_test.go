package store

import (
	"errors"
	"math"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/protocol/challenge"
)

func TestAShardThatLandsLateIsDeletedThoughTheReplicaRestarts(t *testing.T) {
	l := newIndexed(t)
	l.fill(leastIndexed)
	require.NoError(t, l.settle())
	shards, err := l.archive.List(t.Context(), "shard-")
	require.NoError(t, err)
	late, err := pack.ReadObject(t.Context(), l.archive, shards[0])
	require.NoError(t, err)
	l.remove("", 3) // An expiry has the segment made again.
	require.NoError(t, l.settle())
	l.restart()
	tombstones, err := pack.Tombstones(t.Context(), l.archive)
	require.NoError(t, err)

	for _, needless := range [][]pack.Tombstone{nil, tombstones} {
		_, kept := l.archive.Objects.LoadOrStore(shards[0], late)
		require.False(t, kept)
		require.NoError(t, l.NewPurger(new(sync.Mutex), in(founding)).DeleteLateParts(t.Context(), math.MaxUint64, needless))
		left, err := l.archive.ListVersions(t.Context(), "shard-")
		require.NoError(t, err)
		require.NotContains(t, left, shards[0])
	}
	left, err := l.archive.ListVersions(t.Context(), "tombstone-")
	require.NoError(t, err)
	require.Empty(t, left)
	l.requireFound()
}

// restart forgets every put that had no answer.
func (l *indexed) restart() {
	leastSliced := l.packs.LeastSliced
	require.NoError(l.t, l.Close())
	l.Store = mustOpenSmall(l.t, l.opts.FS, l.archive)
	l.packs.LeastSliced = leastSliced
}

// listLast does what the leader does once no upload can land.
func (l *indexed) listLast() {
	purger := l.NewPurger(new(sync.Mutex), in(founding))
	require.NoError(l.t, purger.Purge(l.t.Context()))
	tombstones, err := pack.Tombstones(l.t.Context(), l.archive)
	require.NoError(l.t, err)
	require.NoError(l.t, purger.DeleteLateParts(l.t.Context(), purger.Purged(), tombstones))
	_, err = purger.PurgeLatePacks(l.t.Context(), 0, purger.Purged())
	require.NoError(l.t, err)
}

// objects returns the current versions of those with a prefix.
func (l *indexed) objects(prefix string) map[string]any {
	found := map[string]any{}
	for name, content := range l.archive.Objects.Range {
		if strings.HasPrefix(name.(string), prefix) {
			found[name.(string)] = content
		}
	}
	return found
}

func (l *indexed) land(late map[string]any) {
	require.NotEmpty(l.t, late)
	for name, content := range late {
		_, there := l.archive.Objects.LoadOrStore(name, content)
		require.False(l.t, there, "the put's condition would have failed")
	}
}

func TestASliceThatLandsAfterItsPackHasExpiredIsDeletedThoughTheReplicaRestarts(t *testing.T) {
	l := newIndexed(t)
	l.packs.LeastSliced = 1
	l.fill(1)
	require.NoError(t, l.settle())
	late := l.objects("slice-")
	l.remove("", len(l.wagers))
	require.NoError(t, l.settle())
	l.restart()
	l.land(late)

	l.listLast()
	for _, prefix := range []string{"slice-", "tombstone-"} {
		left, err := l.archive.ListVersions(t.Context(), prefix)
		require.NoError(t, err)
		require.Empty(t, left)
	}
}

func TestATombstoneCostsNoSliceOfAPackThatIsWantedAgain(t *testing.T) {
	for name, test := range map[string]struct{ named, headless bool }{
		"an operator has yet to put its head back": {named: true, headless: true},
		"a peer has uploaded it":                   {},
	} {
		t.Run(name, func(t *testing.T) {
			l := newIndexed(t)
			l.packs.LeastSliced = 1
			l.fill(1)
			require.NoError(t, l.settle())
			info := l.Snapshot().Packs[0]
			head, slices := l.objects(info.Name()), l.objects("slice-")
			require.NoError(t, l.packs.Discard(t.Context(), &info))
			l.land(slices)
			if !test.headless {
				l.land(head)
			}
			if !test.named {
				l.Snapshots.publish(new(Snapshot))
			}
			require.NoError(t, l.NewPurger(new(sync.Mutex), in(founding)).DeleteLateParts(t.Context(), math.MaxUint64, nil))
			require.Equal(t, slices, l.objects("slice-"))
		})
	}
}

// firstPut makes a pack, and returns what its upload would send.
func (l *indexed) firstPut() map[string]any {
	l.commit(saves(l.Applied().TimeMs + 10))
	l.pack(l.t)
	info := l.Snapshot().Packs[l.Snapshot().Archived]
	sent, err := disklog.ReadFile(l.opts.FS, l.packs.Path(&info))
	require.NoError(l.t, err)
	return map[string]any{info.Name(): sent}
}

func (l *indexed) eraseAndTidy(subject string) {
	l.remove(subject, len(l.wagers))
	l.commit(saves(l.Applied().TimeMs + 10))
	l.pack(l.t)
	require.NoError(l.t, l.Tidy(l.t.Context()))
}

func TestAFirstPutThatLandsAfterAnErasureIsPurgedThoughTheReplicaRestarts(t *testing.T) {
	for name, archivedSince := range map[string]bool{"still on disk": false, "archived since": true} {
		t.Run(name, func(t *testing.T) {
			l := newIndexed(t)
			l.fill(1)
			late := l.firstPut()
			l.eraseAndTidy("guest 0.")
			purger := l.NewPurger(new(sync.Mutex), in(founding))
			require.NoError(t, purger.Purge(t.Context()))
			require.Zero(t, purger.Pending())
			l.land(late)
			if archivedSince {
				archiveAll(t, purger)
			}

			l.listLast()
			require.Empty(t, packtest.Stored{}.AddArchive(t, l.archive.Archive).Holding([]byte("guest 0.")))
		})
	}
}

func TestALockedFirstPutHoldsUpItsListingThoughALaterErasureWaitsForALockToo(t *testing.T) {
	for name, landed := range map[string]bool{"it has landed": true, "nothing has landed": false} {
		t.Run(name, func(t *testing.T) {
			l := newIndexed(t)
			l.fill(2)
			late := l.firstPut()
			l.eraseAndTidy("guest 0.")
			purger := l.NewPurger(new(sync.Mutex), in(founding))
			require.NoError(t, purger.Purge(t.Context()))
			first := purger.Purged()
			if landed {
				l.land(late)
			}
			l.archive.Locked.Store(true)
			archiveAll(t, purger)
			l.eraseAndTidy("guest 1.")
			require.ErrorIs(t, purger.Purge(t.Context()), pack.ErrKept)
			require.Greater(t, purger.Partly().Rev, first)

			_, err := purger.PurgeLatePacks(t.Context(), 0, first)
			held := packtest.Stored{}.AddArchive(t, l.archive.Archive).Holding([]byte("guest 0."))
			require.Equal(t, landed, len(held) > 0)
			require.Equal(t, landed, err != nil, err)
		})
	}
}

func TestALockedFirstPutHoldsUpItsTenantThoughAPassWaitsForAnotherLock(t *testing.T) {
	l := newIndexed(t)
	var ann []entry.Proposal
	for i := range byte(3) {
		rec, terms := l.record, l.record.Challenge.Terms
		terms.Tenant, terms.Subject, terms.IssuedMs, terms.Random[0] = "south", "ann", l.Applied().TimeMs, i
		rec.Challenge = challenge.New(terms)
		ann = append(ann, entry.Proposal{ID: rec.Challenge.ID, Tenant: "south", Subject: "ann", ExpiresMs: terms.IssuedMs + 1, Body: rec.Encode()})
	}
	l.commit(saves(l.Applied().TimeMs, ann...))
	l.fill(0)
	l.firstPut()
	purger := l.NewPurger(new(sync.Mutex), in(founding))
	archiveAll(t, purger)
	l.fill(1)
	late := l.firstPut()
	l.archive.Locked.Store(true)
	ofSouth := entry.Removal{ID: "south", Tenant: "south", Subject: entry.SubjectHash("south", "ann"), UpTo: 3, AtMs: l.Applied().TimeMs}
	kv, err := ofSouth.KV()
	require.NoError(t, errors.Join(err, l.txn(entry.Txn{Put: []entry.KV{kv}})))
	l.eraseAndTidy("guest 0.")
	require.ErrorIs(t, purger.Purge(t.Context()), pack.ErrKept)
	erased := purger.Partly().Rev
	require.True(t, purger.Partly().Finished("north", erased))

	listed, err := purger.PurgeLatePacks(t.Context(), 0, erased)
	require.ErrorIs(t, err, pack.ErrKept)
	require.True(t, listed.Finished("north", erased), "nothing has landed, and the lock is on another tenant's pack")

	l.land(late)
	archiveAll(t, purger)
	require.ErrorIs(t, purger.Purge(t.Context()), pack.ErrKept)
	listed, err = purger.PurgeLatePacks(t.Context(), 0, erased)
	require.NotEmpty(t, packtest.Stored{}.AddArchive(t, l.archive.Archive).Holding([]byte("guest 0.")))
	require.ErrorIs(t, err, pack.ErrKept)
	require.False(t, listed.Finished("north", erased))

	l.archive.Locked.Store(false)
	_, err = purger.PurgeLatePacks(t.Context(), 0, erased)
	require.NoError(t, err)
	require.Empty(t, packtest.Stored{}.AddArchive(t, l.archive.Archive).Holding([]byte("guest 0.")))
}
