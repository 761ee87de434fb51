package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/protocol/wire"
)

const smallWindow = 4 << 10

// A past is a seeded log, with repeats, changes to the catalog, epochs that set the time back, and a force.
type past struct {
	entries   []*raftpb.Entry
	proposals []entry.Proposal
}

func newPast(seed uint64, length int) *past {
	random, p := rand.New(rand.NewPCG(seed, 3)), new(past)
	term, timeMs, epochStart := uint64(1), int64(1e6), 0
	for index := uint64(1); index <= uint64(length); index++ {
		timeMs += random.Int64N(3000)
		command := saves(timeMs)
		switch random.IntN(20) {
		case 0:
			timeMs, epochStart = timeMs-random.Int64N(50_000), len(p.proposals)
			command = entry.Command{Kind: entry.KindEpoch, TimeMs: timeMs, Payload: entry.Epoch{ID: index}.Append(nil, entry.KindEpoch)}
		case 1, 2:
			txn := entry.Txn{Put: []entry.KV{{Key: fmt.Sprint(random.IntN(5)), Value: fmt.Append(nil, index)}}, Delete: []string{fmt.Sprint(5 - random.IntN(9))}}
			txn.Delete = slices.DeleteFunc(txn.Delete, func(key string) bool { return key == txn.Put[0].Key })
			command.Kind, command.Payload = entry.KindTxn, txn.Append(nil, entry.TxnID{byte(random.IntN(30))})
		case 3:
			if term++; index > uint64(length)/3 {
				term = max(term, entry.History(18e11).FirstTerm())
			}
		default:
			for range random.IntN(5) {
				next := proposal(timeMs-random.Int64N(33_000), random.Uint64(), []string{"ann", "bob", "cy"}[random.IntN(3)])
				if next.Tenant = []string{"north", "north", "south"}[random.IntN(3)]; len(p.proposals) > epochStart && random.IntN(4) == 0 {
					next = p.proposals[max(epochStart, len(p.proposals)-1-random.IntN(40))]
				}
				p.proposals, command.Payload = append(p.proposals, next), next.Append(command.Payload)
			}
		}
		p.entries = append(p.entries, &raftpb.Entry{Term: new(term), Index: new(index), Data: command.Append(nil)})
	}
	return p
}

// feed applies the entries that the store lacks, up to an index.
func (p *past) feed(t *testing.T, s *Store, upTo int) {
	t.Helper()
	for _, e := range p.entries[s.Applied().Index:upTo] {
		require.NoError(t, s.Write([]consensus.Write{{Entries: []*raftpb.Entry{e}, Commit: e.GetIndex()}}))
		require.NoError(t, s.ApplyUpTo(e.GetIndex()))
	}
}

// answers returns what a store says to many questions.
func (p *past) answers(t *testing.T, s *Store) (all []any) {
	t.Helper()
	add := func(answer any, err error) {
		t.Helper()
		require.NoError(t, err)
		all = append(all, answer)
	}
	applied, random := *s.Applied(), rand.New(rand.NewPCG(1, 1))
	applied.at = s.Snapshot().at
	add(applied, nil)
	add(s.Scan(entry.Range{To: entry.LastKey}))
	changes, _, err := s.Changes(applied.Rev-1, nil)
	add(changes, err)
	for _, proposal := range p.proposals {
		saved, _, err := s.Find(proposal.ID)
		add(saved, err)
	}
	for _, e := range p.entries[:applied.Index] {
		add(s.Term(e.GetIndex()))
		command, _ := entry.DecodeCommand(e.GetData())
		for _, shift := range []int64{0, -1e9} {
			add(s.Honours(entry.Mark{Position: entry.Position{Term: e.GetTerm(), Index: e.GetIndex()}, TimeMs: command.TimeMs + shift}))
		}
	}
	for n := range 24 {
		q := entry.Query{Tenant: []string{"north", "south", "west"}[n%3], Subject: []string{"", "ann"}[n%2], Limit: random.IntN(3) * random.IntN(20)}
		if n >= 12 {
			q.FromMs = 1e6 + random.Int64N(int64(len(p.entries))*300)
			q.ToMs = int64(random.IntN(2)) * (q.FromMs + random.Int64N(60_000))
		}
		add(s.Head(q.Tenant))
		for _, read := range []func(entry.Query) (entry.Page, error){s.Read, s.Latest} {
			var verdicts []entry.Saved
			for page := (entry.Page{More: true}); page.More; verdicts = append(verdicts, page.Saved...) {
				q.After = page.Next
				page, err = read(q)
				require.NoError(t, err)
				require.True(t, q.Limit == 0 || len(page.Saved) <= q.Limit)
			}
			add(verdicts, nil)
		}
		back := slices.Clone(all[len(all)-1].([]entry.Saved))
		slices.Reverse(back)
		require.Equal(t, all[len(all)-2], back, "both directions select the same for %+v", q)
	}
	return all
}

func (p *past) unpacked(t *testing.T) []any {
	t.Helper()
	whole := newFixture(t)
	p.feed(t, whole.Store, len(p.entries))
	return p.answers(t, whole.Store)
}

func openSmall(disk vfs.FS, archive pack.Archive) (*Store, error) {
	return Open(Options{FS: disk, Dir: "/", Log: slog.New(slog.DiscardHandler), Failed: func(error) {}, Window: smallWindow, Archive: archive})
}

func mustOpenSmall(t *testing.T, disk vfs.FS, archive pack.Archive) *Store {
	t.Helper()
	s, err := openSmall(disk, archive)
	require.NoError(t, err)
	return s
}

// shrink packs, purges and archives all that is due, as a replica would.
func shrink(ctx context.Context, s *Store) error { return shrinkIn(ctx, s, founding) }

const founding = entry.History(7)

func in(history entry.History) Standing { return func() (entry.History, bool) { return history, true } }

func shrinkIn(ctx context.Context, s *Store, history entry.History) (err error) {
	for packed := true; packed && err == nil; {
		if packed, err = s.Pack(ctx, s.Applied().Index); err == nil {
			err = s.Tidy(ctx)
		}
	}
	purger := s.NewPurger(new(sync.Mutex), in(history))
	if err == nil {
		err = purger.Purge(ctx)
	}
	for info := new(pack.Info); err == nil && info != nil && s.opts.Archive != nil; {
		info, err = purger.Archive(ctx)
	}
	return err
}

func list(t *testing.T, disk vfs.FS, dir string) []string {
	t.Helper()
	names, err := disk.List(dir)
	require.NoError(t, err)
	return names
}

func TestPackingChangesNoAnswer(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p, disk, archive := newPast(seed, 250), vfs.NewMem(), []pack.Archive{nil, new(packtest.Archive)}[seed%2]
			want, s := p.unpacked(t), mustOpenSmall(t, disk, archive)
			for upTo := 10; upTo <= len(p.entries); upTo += 10 {
				p.feed(t, s, upTo)
				require.NoError(t, shrink(t.Context(), s))
				if upTo%70 == 0 {
					require.NoError(t, errors.Join(s.Close(), disk.RemoveAll("/index")))
					s = mustOpenSmall(t, disk, archive)
				}
			}
			defer s.Close()
			require.Equal(t, want, p.answers(t, s))
			require.Greater(t, len(s.Snapshot().Packs), 10)
			require.Less(t, len(list(t, disk, "/log")), 9)
			require.Equal(t, archive != nil, len(list(t, disk, "/packs")) == 0)
			require.NoError(t, scan(s.index, []byte{tableIDs}, []byte{tableIDs + 1}, func(it *pebble.Iterator) error {
				snap := s.Snapshot()
				for it.First(); it.Valid(); it.Next() {
					slot := slotOf(wire.ChallengeID(it.Value()))
					mayBeOpen := slices.ContainsFunc(snap.open, func(p openPart) bool { return uint64(p.issuedMs)>>slotBits <= slot && p.expiresMs >= snap.TimeMs })
					index, _ := splitIDsKey(it.Key())
					require.True(t, mayBeOpen || index > snap.Index, "the index is trimmed too")
				}
				require.Len(t, list(t, disk, "/"+partsDir), len(snap.partSums()))
				return nil
			}))
		})
	}
}

// With a window of a few entries, a repeat of a packed challenge can come before it has expired.
func TestAPackedChallengeGetsNoSecondVerdict(t *testing.T) {
	disk, first := vfs.NewMem(), proposal(1000, 0, "ann")
	f := &fixture{t: t, Store: mustOpenSmall(t, disk, nil)}
	for n := range uint64(100) {
		f.commit(saves(1000, proposal(1000, n, "ann")))
	}
	for range 2 {
		require.NoError(t, shrink(t.Context(), f.Store))
		require.NotEmpty(t, f.Snapshot().Packs)
		require.Equal(t, entry.Result{Saved: entry.Saved{ID: first.ID}}, f.commit(saves(1001, first)).Results[0])
		f.emptyRing() // which has answered so far, and hides whether the index can
		require.Equal(t, entry.Result{Saved: entry.Saved{ID: first.ID}}, f.commit(saves(1001, first)).Results[0])
		require.NoError(t, errors.Join(f.Close(), disk.RemoveAll("/index")))
		f.Store = mustOpenSmall(t, disk, nil)
	}
	require.NoError(t, f.Close())
}

// atEveryStep fails each operation of some work in turn, on the disk or in the archive. It then checks
// the disk as a power cut at that step would leave it, and as the failure does.
func atEveryStep(t *testing.T, stride int64, start *vfs.MemFS, archive *packtest.Archive, work func(*Store) error, check func(*Store)) {
	t.Helper()
	objects := maps.Collect(archive.Objects.Range)
	for step := int64(1); ; step += stride {
		var left atomic.Int64
		disk := start.CrashClone(vfs.CrashCloneCfg{})
		var cut *vfs.MemFS
		fault := func(context.Context) error {
			if left.Add(-1) != 0 {
				return nil
			}
			cut = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(step % 3 * 50), RNG: rand.New(rand.NewPCG(uint64(step), 1))})
			return errorfs.ErrInjected
		}
		s := mustOpenSmall(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasPrefix(op.Path, "/index") || strings.HasPrefix(op.Path, "/log/") && op.Kind == errorfs.OpFileReadAt {
				return nil // Pebble has its own tests, and reads of the log change nothing
			}
			return fault(t.Context())
		})), archive)
		archive.Objects.Clear()
		for name, object := range objects {
			archive.Objects.Store(name, object)
		}
		archive.Fault.Store(&fault)
		left.Store(step)
		err := work(s)
		left.Store(0)
		require.NoError(t, s.Close())
		if cut == nil {
			require.NoError(t, err)
			require.Greater(t, step, int64(20))
			t.Log(step, "steps")
			return
		}
		for _, after := range []*vfs.MemFS{cut, disk} {
			s := mustOpenSmall(t, after, archive)
			require.Nil(t, s.Gap(), "step %d", step)
			check(s)
			require.NoError(t, s.Close())
		}
	}
}

// everything returns what tells whether a store has lost anything.
func everything(t *testing.T, s *Store) (all []any) {
	t.Helper()
	for _, tenant := range []string{"north", "south"} {
		page, err := s.Read(entry.Query{Tenant: tenant})
		require.NoError(t, err)
		all = append(all, page)
	}
	rows, err := s.Scan(entry.Range{To: entry.LastKey})
	require.NoError(t, err)
	return append(all, rows, s.Applied().Index, s.Applied().Verdicts)
}

func TestACrashOrAnErrorAtAnyStepOfPackingAndArchivingLosesNothing(t *testing.T) {
	t.Parallel()
	p, disk := newPast(1, 100), vfs.NewCrashableMem()
	s := mustOpenSmall(t, disk, nil)
	for s.Applied().logBytes < smallWindow*3/2+500 {
		p.feed(t, s, int(s.Applied().Index)+1)
	}
	want := everything(t, s)
	require.NoError(t, s.Close())
	atEveryStep(t, 1, disk, new(packtest.Archive), func(s *Store) error { return shrink(t.Context(), s) }, func(s *Store) {
		require.Equal(t, want, everything(t, s))
		require.NoError(t, shrink(t.Context(), s))
		require.Equal(t, 2, s.Snapshot().Archived)
		require.Equal(t, want, everything(t, s))
	})
}

func TestACrashOrAnErrorAtAnyStepOfTakingASnapshotLeavesTheOldLogOrTheNew(t *testing.T) {
	t.Parallel()
	p, theirs, ours := newPast(2, 60), vfs.NewMem(), vfs.NewCrashableMem()
	peer, behind := mustOpenSmall(t, theirs, nil), mustOpenSmall(t, ours, nil)
	defer peer.Close()
	p.feed(t, peer, len(p.entries))
	p.feed(t, behind, 5)
	require.NoError(t, errors.Join(shrink(t.Context(), peer), behind.Close()))
	atEveryStep(t, 1, ours, new(packtest.Archive), func(s *Store) error {
		snap, err := s.Fetch(t.Context(), SourceAt(theirs, "/"))
		if err != nil {
			return err
		}
		return s.Install(snap)
	}, func(s *Store) {
		require.Contains(t, []uint64{5, peer.Snapshot().Index}, s.Applied().Index)
		require.NoError(t, s.Tidy(t.Context()))
		p.feed(t, s, len(p.entries))
		require.Equal(t, everything(t, peer), everything(t, s))
	})
}

type forgetful struct{ *packtest.Archive }

func (f forgetful) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if strings.HasSuffix(name, ".pack") {
		return nil
	}
	return f.Archive.Put(ctx, name, content, size)
}

func TestAPackStaysUntilItHasBeenReadBack(t *testing.T) {
	p, disk := newPast(1, 60), vfs.NewMem()
	s := mustOpenSmall(t, disk, forgetful{new(packtest.Archive)})
	defer s.Close()
	p.feed(t, s, len(p.entries))
	err := shrink(t.Context(), s)
	require.ErrorContains(t, err, "in the archive")
	require.True(t, pack.Lost(err), err)
	require.Len(t, list(t, disk, "/packs"), len(s.Snapshot().Packs))
}

func TestAMissingPackOrSnapshotIsNeverTakenForNoVerdict(t *testing.T) {
	p, disk, archive := newPast(1, 60), vfs.NewMem(), new(packtest.Archive)
	s := mustOpenSmall(t, disk, archive)
	p.feed(t, s, len(p.entries))
	require.NoError(t, shrink(t.Context(), s))
	page, err := s.Read(entry.Query{Tenant: "north"})
	require.NoError(t, err)
	archive.Objects.Clear()
	_, _, err = s.Find(page.Saved[0].ID)
	require.True(t, pack.Lost(err), err)
	for _, read := range []func(entry.Query) (entry.Page, error){s.Read, s.Latest} {
		_, err = read(entry.Query{Tenant: "north", Subject: "ann"})
		require.True(t, pack.Lost(err), err)
	}
	require.NoError(t, errors.Join(s.Close(), disk.Remove("/"+SnapshotFile)))
	_, err = openSmall(disk, archive)
	require.ErrorContains(t, err, "snapshot is missing")
}

// A file is only compared with its object, so its own checksums must be looked at.
func TestAPackThatWasDamagedOnDiskIsNotArchived(t *testing.T) {
	p, disk, archive := newPast(1, 60), vfs.NewMem(), new(packtest.Archive)
	s := mustOpenSmall(t, disk, archive)
	defer s.Close()
	p.feed(t, s, len(p.entries))
	_, err := s.Pack(t.Context(), s.Applied().Index)
	require.NoError(t, err)
	path := s.packs.Path(&s.Snapshot().Packs[0])
	content, err := disklog.ReadFile(disk, path)
	require.NoError(t, err)
	content[5]++
	require.NoError(t, disklog.WriteFile(disk, path, content))
	require.ErrorIs(t, shrink(t.Context(), s), pack.ErrAltered)
	require.Empty(t, archive.Names())
}
