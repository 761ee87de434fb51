package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/geo"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/search"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

// An indexed is a ledger of real records with an archive, and a plain model of it.
type indexed struct {
	*fixture
	archive *watched
	record  record.Record
	wagers  []wager // by number, less 1
}

type wager struct {
	subject, context string
	removed          bool
}

func newIndexed(t *testing.T) *indexed {
	t.Helper()
	return newIndexedAt(t, version.Newest)
}

func newIndexedAt(t *testing.T, active version.Cluster) *indexed {
	t.Helper()
	l := &indexed{archive: newWatched()}
	l.archive.Versioned = true
	check := recordtest.NewColorado(t).Check(geo.Point{Lat: 39, Lon: -105})
	record.Decide(check)
	l.record = *check.Record
	l.fixture = &fixture{t: t, Store: mustOpenSmall(t, vfs.NewMem(), l.archive)}
	t.Cleanup(func() { l.Close() })
	l.commit(entry.Raise{To: active}.Command(1000))
	return l
}

// save makes one pack, which is cut at the next entry.
func (l *indexed) save(wagers ...wager) {
	var proposals []entry.Proposal
	for _, w := range wagers {
		rec, terms := l.record, l.record.Challenge.Terms
		terms.Subject, terms.Context, terms.IssuedMs = w.subject, w.context, l.Applied().TimeMs
		copy(terms.Random[:], fmt.Sprintf("%08d", len(l.wagers)))
		rec.Challenge = challenge.New(terms)
		proposals = append(proposals, entry.Proposal{ID: rec.Challenge.ID, Tenant: "north", Subject: w.subject, ExpiresMs: terms.IssuedMs + 1, Body: rec.Encode()})
		l.wagers = append(l.wagers, w)
	}
	l.commit(saves(l.Applied().TimeMs, proposals...))
}

// fill gives each pack a wager of its own, and two verdicts that share a context.
func (l *indexed) fill(packs int) {
	for range packs {
		n := len(l.wagers) / 3
		l.save(wager{subject: fmt.Sprintf("bettor %d.", n%7), context: fmt.Sprintf("wager %d.", n)},
			wager{subject: fmt.Sprintf("bettor %d.", n%3), context: "login"}, wager{subject: fmt.Sprintf("guest %d.", n), context: "login"})
	}
	require.NoError(l.t, l.txn(entry.Txn{Put: []entry.KV{{Key: "filler", Value: make([]byte, smallWindow)}}}))
}

func (l *indexed) txn(txn entry.Txn) error {
	var id entry.TxnID
	copy(id[:], fmt.Sprint(l.Applied().Index))
	return l.commit(entry.Command{Kind: entry.KindTxn, TimeMs: l.Applied().TimeMs, Payload: txn.Append(nil, id)}).Err
}

// remove erases a subject up to a number, or with none lets all expire.
func (l *indexed) remove(subject string, upTo int) {
	r := entry.Removal{ID: fmt.Sprint(l.Applied().Index), Tenant: "north", UpTo: uint64(upTo), AtMs: l.Applied().TimeMs}
	if subject != "" {
		r.Subject = entry.SubjectHash("north", subject)
	} else {
		r.After = l.removals.Expiry("north").UpTo
	}
	kv, err := r.KV()
	require.NoError(l.t, errors.Join(err, l.txn(entry.Txn{Put: []entry.KV{kv}})))
	for i := range l.wagers[:upTo] {
		l.wagers[i].removed = l.wagers[i].removed || subject == "" || l.wagers[i].subject == subject
	}
	l.commit(saves(l.Applied().TimeMs + 2*removalGapMs))
}

func (l *indexed) newIndexer() *Indexer {
	return &Indexer{Purger: l.NewPurger(new(sync.Mutex), in(founding)), Commit: l.txn, Leading: func() error { return nil }}
}

func (l *indexed) indexAll() (err error) {
	for x, more := l.newIndexer(), true; more && err == nil; {
		more, err = x.Step(l.t.Context())
	}
	return err
}

// settle does all that is due, as a replica that has just started would.
func (l *indexed) settle() error {
	l.commit(saves(l.Applied().TimeMs + 10))
	err := shrink(l.t.Context(), l.Store)
	if errors.Is(err, errIndexing) {
		err = errors.Join(l.indexAll(), shrink(l.t.Context(), l.Store))
	}
	return errors.Join(err, l.indexAll())
}

func (l *indexed) find(read func(entry.Query) (entry.Page, error), q entry.Query) (seqs []uint64, err error) {
	q.Tenant, q.Limit = "north", 5
	for page := (entry.Page{More: true}); page.More && err == nil; q.After = page.Next {
		page, err = read(q)
		for _, v := range page.Saved {
			seqs = append(seqs, v.Seq)
		}
	}
	return seqs, err
}

func (l *indexed) requireFound() {
	l.t.Helper()
	want := map[entry.Query][]uint64{}
	for i, w := range l.wagers {
		for _, q := range []entry.Query{{Subject: w.subject}, {Context: w.context}} {
			if want[q] = slices.Clip(want[q]); !w.removed {
				want[q] = append(want[q], uint64(i+1))
			}
		}
	}
	for q, seqs := range want {
		for _, read := range []func(entry.Query) (entry.Page, error){l.Read, l.Latest} {
			got, err := l.find(read, q)
			require.NoError(l.t, err)
			require.Equal(l.t, seqs, got, "%+v", q)
			slices.Reverse(seqs)
		}
	}
}

// requireForgotten checks that no version of any object has a removed verdict, or an entry that only a removed verdict would give.
func (l *indexed) requireForgotten() {
	t := l.t
	t.Helper()
	view, err := l.Search.look(t.Context())
	require.NoError(t, err)
	type inPack struct {
		key search.Key
		sum [32]byte
	}
	var keys []search.Key
	kept, stored := map[inPack]bool{}, packtest.Stored{}.AddArchive(t, l.archive.Archive)
	for i, w := range l.wagers {
		own := []search.Key{view.Secret.Subject(entry.SubjectHash("north", w.subject)), view.Secret.Context("north", w.context)}
		keys = append(keys, own...)
		for _, info := range l.Snapshot().Packs {
			if seq := uint64(i + 1); !w.removed && info.Spans[0].First <= seq && seq <= info.Spans[0].Last {
				kept[inPack{own[0], info.Sum}], kept[inPack{own[1], info.Sum}] = true, true
			}
		}
		if w.removed && w.context != "login" {
			require.Empty(t, stored.Holding([]byte(w.context)))
		}
	}
	shards, err := l.archive.ListVersions(t.Context(), "shard-")
	require.NoError(t, err)
	require.Len(t, shards, len(view.Segments[search.Ready]), "each has one shard, in one version")
	for _, s := range view.Segments[search.Ready] {
		entries, err := s.Find(t.Context(), l.archive, keys...)
		require.NoError(t, err)
		for _, e := range entries {
			require.True(t, kept[inPack{e.Key, s.Packs[e.Pack]}], "an entry of kind %d is left", e.Key%2)
		}
	}
}

// opened returns how many packs some work opens.
func (l *indexed) opened(work func()) int {
	var names sync.Map
	l.archive.before = func(_, name string) {
		if strings.HasSuffix(name, ".pack") {
			names.Store(name, nil)
		}
	}
	work()
	return len(maps.Collect(names.Range))
}

func TestASearchAndAPurgeOpenOnlyThePacksThatHaveTheSubject(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	for range 30 {
		l.fill(1)
		require.NoError(t, l.settle())
	}
	require.LessOrEqual(t, len(l.Search.view.Load().Segments[search.Ready]), 6, "segments are merged")
	for _, q := range []entry.Query{{Subject: "guest 4."}, {Context: "wager 20."}} {
		require.Equal(t, 1, l.opened(func() {
			seqs, err := l.find(l.Read, q)
			require.NoError(t, err)
			require.Len(t, seqs, 1)
		}))
	}
	for _, subject := range []string{"guest 4.", "guest 9."} {
		l.remove(subject, len(l.wagers))
		require.Equal(t, 1, l.opened(func() { require.NoError(t, l.settle()) }))
	}
	l.requireFound()
	l.requireForgotten()
}

// Each try stands for a replica that has crashed and lost its memory, since no request of its succeeds after the first failure.
func TestTheSearchIndexFollowsRemovalsThroughCrashes(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			l, random := newIndexed(t), rand.New(rand.NewPCG(seed, 5))
			for round := range 6 {
				if seed%2 == 1 && round > 0 { // The first packs are whole, and are sliced by a purge.
					l.packs.LeastSliced = 1
				}
				l.fill(3 + random.IntN(4))
				if round%3 == 2 {
					l.remove("", 3*round+random.IntN(3))
				}
				l.remove(fmt.Sprintf("bettor %d.", random.IntN(7)), len(l.wagers)-random.IntN(9))
				for err, steps := io.EOF, int64(0); err != nil; {
					var left atomic.Int64
					steps += 1 + random.Int64N(12)
					require.Less(t, steps, int64(5000), err)
					left.Store(steps)
					l.archive.Fault.Store(new(func(context.Context) error {
						if left.Add(-1) < 0 {
							return io.ErrClosedPipe
						}
						return nil
					}))
					err = l.settle()
				}
				l.archive.Fault.Store(nil)
				l.requireForgotten()
			}
			l.requireFound()
		})
	}
}

func TestAWriterOfTheBucketCannotHideAVerdictFromASearch(t *testing.T) {
	each := func(suffix string, change func(l *indexed, name string)) func(*indexed) {
		return func(l *indexed) {
			for name := range maps.Collect(l.archive.Objects.Range) {
				if strings.HasSuffix(name.(string), suffix) {
					change(l, name.(string))
				}
			}
		}
	}
	for name, tamper := range map[string]func(*indexed){
		"markers deleted": each(".ready", func(l *indexed, name string) { l.archive.Objects.Delete(name) }),
		"shards deleted":  each(pack.ShardSuffix, func(l *indexed, name string) { l.archive.Objects.Delete(name) }),
		"shards emptied":  each(pack.ShardSuffix, func(l *indexed, name string) { l.archive.Objects.Store(name, append([]byte{1}, make([]byte, 33)...)) }),
		"shards swapped": each(pack.ShardSuffix, func(l *indexed, name string) {
			names, _ := l.archive.List(l.t.Context(), "shard-")
			other, _ := l.archive.Objects.Load(slices.Min(names))
			l.archive.Objects.Store(name, other)
		}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newIndexed(t)
			l.packs.LeastSliced = 1
			for _, packs := range []int{leastIndexed, 2} {
				l.fill(packs)
				require.NoError(t, l.settle())
			}
			tamper(l)
			each("-2.slice", func(l *indexed, name string) { // Each pack's own page of subjects is emptied too.
				sum := sha256.Sum256(append([]byte{1, 1, 0}, name...))
				l.archive.Objects.Store(name, append([]byte{1, 1, 0}, sum[:]...))
			})(l)
			l.Search.view.Store(nil)
			l.requireFound()
			require.Equal(t, strings.HasPrefix(name, "shards"), l.Search.Damages() > 0)
			require.NoError(t, l.settle())
			require.Equal(t, 1, l.opened(func() { _, _ = l.find(l.Read, entry.Query{Context: "wager 3."}) }), "it is made again")
		})
	}
}

func TestASearchReportsAVerdictThatWasMadeToLookRedacted(t *testing.T) {
	t.Parallel()
	for _, active := range []version.Cluster{version.V3, version.Floor, version.Newest} { // Only the index can tell of the earlier packs.
		l := newIndexedAt(t, active)
		l.fill(leastIndexed)
		require.NoError(t, l.settle())
		forged := []entry.Removal{{Tenant: "north", Subject: entry.SubjectHash("north", "bettor 4."), UpTo: 99}}
		require.NoError(t, l.packs.PurgeStray(t.Context(), l.Snapshot().Packs[4], pack.Purge{Removals: pack.NewRemovals(forged), Due: forged}))
		for _, q := range []entry.Query{{Subject: "bettor 4."}, {Context: "wager 4."}} {
			_, err := l.find(l.Read, q)
			require.ErrorIs(t, err, pack.ErrAltered)
		}
	}
}

func TestASearchNoticesAPackThatWasRedactedBeforeItWasIndexed(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	l.fill(2)
	l.remove("guest 0.", len(l.wagers)) // The forger has a real erasure to point to.
	require.NoError(t, l.settle())
	l.requireFound()
	info := l.Snapshot().Packs[0]
	whole, err := pack.ReadObject(t.Context(), l.archive, info.Name())
	require.NoError(t, err)
	l.archive.Objects.Store(info.Name(), without(t, "bettor 0.", info, whole))
	requireNoticed := func() {
		for _, q := range []entry.Query{{Subject: "bettor 0."}, {Context: "wager 0."}} {
			_, err := l.find(l.Read, q)
			require.ErrorIs(t, err, pack.ErrUnexplained)
		}
	}
	requireNoticed()

	l.fill(leastIndexed)
	require.ErrorIs(t, l.settle(), pack.ErrUnexplained, "it is not indexed")
	requireNoticed()

	l.archive.Objects.Store(info.Name(), whole)
	require.NoError(t, l.settle())
	l.requireFound()
}

func TestAPurgeWaitsForAMergeThatHasCopiedItsSubject(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	for _, packs := range []int{leastIndexed, 1, 1, 1} {
		l.fill(packs)
		require.NoError(t, l.settle())
	}
	var shards atomic.Int32
	l.archive.before = func(method, name string) {
		if method == "put" && strings.HasSuffix(name, pack.ShardSuffix) && shards.Add(1) == 2 { // The first is the new pack's own.
			l.remove("bettor 3.", len(l.wagers))
			l.commit(saves(l.Applied().TimeMs))
			_ = shrink(t.Context(), l.Store)
		}
	}
	l.fill(1)
	require.NoError(t, l.settle())
	require.Len(t, l.removals.Between(l.Snapshot().Purged, l.Snapshot().Rev), 1, "it is not yet purged")
	require.NoError(t, l.settle())
	l.requireForgotten()
}

func TestAnExpiryIsNotPurgedUntilItHasLeftTheSearchIndex(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	l.fill(leastIndexed)
	require.NoError(t, l.settle())
	l.remove("", 7)
	l.commit(saves(l.Applied().TimeMs))
	require.ErrorIs(t, shrink(t.Context(), l.Store), errIndexing)
	l.archive.Locked.Store(true)
	require.ErrorIs(t, l.settle(), pack.ErrKept)
	l.requireFound()
	l.archive.Locked.Store(false)
	require.NoError(t, l.settle())
	l.requireForgotten()
}

func TestTheFirstPurgeOfAMovedArchiveDoesNotBelieveItsIndex(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	l.fill(leastIndexed)
	require.NoError(t, l.settle())
	name := l.Snapshot().Packs[4].Name()
	copied, _ := l.archive.Objects.Load(name)
	l.remove("bettor 4.", len(l.wagers))
	require.NoError(t, l.settle())
	l.archive.Objects.Store(name, copied)
	l.opts.Archive = elsewhere{l.archive}
	require.NoError(t, errors.Join(l.Snapshots.noteAddress(), l.settle()))
	l.requireForgotten()
}

func TestOnePackThatIsBackUnpurgedHasAllPurgedAgain(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	l.fill(leastIndexed)
	require.NoError(t, l.settle())
	copied := maps.Collect(l.archive.Objects.Range)
	l.remove("bettor 1.", len(l.wagers))
	require.NoError(t, l.settle())
	packs := l.Snapshot().Packs
	for _, info := range packs {
		l.archive.Objects.Store(info.Name(), copied[info.Name()])
	}
	purger := l.NewPurger(new(sync.Mutex), in(founding))
	require.NoError(t, forgetPurged(&l.opts)) // as a try at a repair does
	require.NoError(t, purger.Recheck(t.Context(), &packs[1]))
	require.NoError(t, purger.Purge(t.Context()))
	require.Empty(t, packtest.Stored{}.AddArchive(t, l.archive.Archive).Holding([]byte("bettor 1.")))
}

func TestAReplicaWithANewDiskPurgesANewArchiveAgain(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	l.fill(2)
	l.remove("bettor 1.", len(l.wagers))
	require.NoError(t, l.settle())
	for archive, want := range map[pack.Archive]uint64{l.archive: l.Snapshot().Purged, elsewhere{l.archive}: 0} {
		empty := mustOpenSmall(t, vfs.NewMem(), archive)
		snap, err := empty.Fetch(t.Context(), SourceAt(l.opts.FS, "/"))
		require.NoError(t, errors.Join(err, empty.Close()))
		require.Equal(t, want, snap.Purged)
	}
	require.Positive(t, l.Snapshot().Purged)
}

func TestAContextIsFoundInAMovedArchiveWhoseIndexIsFromBeforeAPurge(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	l.fill(leastIndexed)
	require.NoError(t, l.settle())
	copied := maps.Collect(l.archive.Objects.Range)
	l.remove("bettor 4.", len(l.wagers))
	require.NoError(t, l.settle())
	for name, content := range copied {
		if strings.HasSuffix(fmt.Sprint(name), pack.ShardSuffix) {
			l.archive.Objects.Store(name, content)
		}
	}
	l.opts.Archive = elsewhere{l.archive}
	require.NoError(t, errors.Join(l.Snapshots.noteAddress(), l.settle()))
	l.requireFound()
	require.NoError(t, l.settle())
	l.requireForgotten()
}

type elsewhere struct{ pack.Archive }

func (elsewhere) String() string { return "elsewhere" }

func TestAnErasureWritesOnlyItsSlices(t *testing.T) {
	t.Parallel()
	l, wagers := newIndexed(t), make([]wager, 5000)
	for i := range wagers {
		wagers[i] = wager{subject: fmt.Sprintf("guest %d.", i), context: fmt.Sprintf("wager %d.", i)}
	}
	l.packs.LeastSliced = 1e9 // as an earlier release would
	l.save(wagers...)
	l.fill(0)
	require.NoError(t, l.settle())
	l.packs.LeastSliced = 0
	info := &l.Snapshot().Packs[0]
	erase := func(subject string) map[any]any {
		var replaced sync.Map
		l.archive.before = func(method, name string) {
			if method == "put" && strings.HasSuffix(name, pack.SliceSuffix) {
				old, _ := l.archive.Objects.Load(name)
				replaced.Store(name, old)
				assert.NoError(t, l.packs.UseArchived(t.Context(), info, func(r *pack.Reader) error { return r.Check(t.Context()) }), "it is whole at every step")
			}
		}
		l.remove(subject, len(wagers))
		require.NoError(t, l.settle())
		l.requireForgotten()
		return maps.Collect(replaced.Range)
	}
	require.Len(t, erase("guest 7."), 8)
	replaced := erase("guest 2000.")
	require.Len(t, replaced, 2, "a block and a page")
	require.NoError(t, l.packs.Use(t.Context(), info, func(r *pack.Reader) error {
		blocks, err := r.WithSubject("north", "guest 2000.")
		require.Empty(t, blocks)
		return err
	}))

	name := fmt.Sprintf("slice-%x-1.slice", info.Sum)
	l.archive.Objects.Store(name, replaced[name])
	require.NoError(t, l.newIndexer().Purger.Recheck(t.Context(), info))
	l.requireForgotten()

	l.archive.Objects.Delete(name)
	require.True(t, pack.Lost(l.packs.Check(t.Context(), info)))
}

func TestAStrayWhoseUploadWasCutShortIsPurged(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	l.packs.LeastSliced = 1
	l.fill(1)
	require.NoError(t, l.settle())
	stray := pack.Info{Sum: l.Snapshot().Packs[0].Sum}
	l.archive.Objects.Delete(fmt.Sprintf("slice-%x-2.slice", stray.Sum)) // its page of subjects
	due := []entry.Removal{{Tenant: "north", Subject: entry.SubjectHash("north", "bettor 0."), UpTo: 9}}
	holding := func() []string {
		return packtest.Stored{}.AddArchive(t, l.archive.Archive).Holding([]byte("bettor 0."))
	}
	require.NotEmpty(t, holding())
	require.NoError(t, l.packs.PurgeStray(t.Context(), stray, pack.Purge{Removals: pack.NewRemovals(due), Due: due}))
	require.Empty(t, holding())
}

func TestALockedSearchIndexHoldsUpAPurgeAndNotArchiving(t *testing.T) {
	t.Parallel()
	l := newIndexed(t)
	l.fill(leastIndexed)
	require.NoError(t, l.settle())
	behind, err := l.Snapshots.whole() // as a follower that has yet to archive the last pack
	require.NoError(t, err)
	behind.Archived--
	last := &behind.Packs[behind.Archived]
	object, err := pack.ReadObject(t.Context(), l.archive, last.Name())
	require.NoError(t, errors.Join(err, disklog.WriteFile(l.opts.FS, l.packs.Path(last), object), l.Snapshots.replace(behind)))
	l.archive.Locked.Store(true)
	l.remove("bettor 0.", len(l.wagers))
	require.ErrorIs(t, l.settle(), pack.ErrKept)
	archiveAll(t, l.newIndexer().Purger)
	l.archive.Locked.Store(false)
	require.NoError(t, l.settle())
	l.requireForgotten()
}
