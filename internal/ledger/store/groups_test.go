package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/protocol/tree"
)

// crowd returns a verdict for each of so many more tenants.
func crowd(timeMs int64, tenants int) (proposals []entry.Proposal) {
	for n := range tenants {
		next := proposal(timeMs, uint64(1e9+n), "dee")
		next.Tenant = fmt.Sprint("tenant-", n)
		proposals = append(proposals, next)
	}
	return proposals
}

// crowded makes a past begin with so many tenants that its packs form groups. The tenant west is in few of them.
func (p *past) crowded() *past {
	p.entries[0].Data = entry.Raise{To: version.V2}.Command(1e6).Append(nil)
	p.entries[1].Data = saves(1e6, crowd(1e6, 40)...).Append(nil)
	for i, e := range p.entries {
		if command, _ := entry.DecodeCommand(e.GetData()); i%23 == 22 && command.Kind == entry.KindSave {
			next := proposal(command.TimeMs, uint64(2e9+i), "ann")
			next.Tenant = "west"
			e.Data = next.Append(e.GetData())
		}
	}
	return p
}

func largestGroup(s *Store) (largest []pack.Info) {
	for start, end := range pack.Groups(s.Snapshot().Packs) {
		if end-start > len(largest) {
			largest = s.Snapshot().Packs[start:end]
		}
	}
	return largest
}

func TestGroupsChangeNoAnswerOrProof(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		p, s := newPast(seed, 300).crowded(), mustOpenSmall(t, vfs.NewMem(), new(packtest.Archive))
		defer s.Close()
		p.feed(t, s, len(p.entries))
		require.NoError(t, shrink(t.Context(), s))
		require.Greater(t, len(largestGroup(s)), 5)
		require.Equal(t, p.unpacked(t), p.answers(t, s))
		for _, tenant := range []string{"south", "west"} {
			verdicts := readAll(t, s, tenant)
			end, err := s.Prove(entry.ProofQuery{Tenant: tenant, Frontier: verdicts[len(verdicts)-1].Seq})
			require.NoError(t, err)
			for _, v := range verdicts {
				s.extents.known = nil
				proofs, err := s.Prove(entry.ProofQuery{Tenant: tenant, Size: end.Frontier.Size, Seqs: []uint64{v.Seq}})
				require.NoError(t, err)
				require.True(t, end.Frontier.Head().Includes(tree.Leaf{Seq: v.Seq, Chain: v.Chain}, proofs.Inclusions[0].Index, proofs.Inclusions[0].Hashes))
			}
		}
	}
}

func readAll(t *testing.T, s *Store, tenant string) (all []entry.Saved) {
	t.Helper()
	for page := (entry.Page{More: true}); page.More; all = append(all, page.Saved...) {
		var err error
		page, err = s.Read(entry.Query{Tenant: tenant, After: page.Next, Limit: 1000})
		require.NoError(t, err)
	}
	return all
}

// One replica purges as it goes, and so forgets groups that the other still has at the same cuts.
func TestReplicasFormTheSameGroupsAndPurgeThem(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		p, archive := withRemovals(t, newPast(seed, 250).crowded(), seed, 60, 100, 140, 180, 240), new(packtest.Archive)
		var packs [][]pack.Info
		for _, step := range []int{7, len(p.entries)} {
			s := mustOpenSmall(t, vfs.NewMem(), archive)
			defer s.Close()
			for upTo := step; upTo < len(p.entries)+step; upTo += step {
				p.feed(t, s, min(upTo, len(p.entries)))
				require.NoError(t, shrink(t.Context(), s))
			}
			p.requireShown(t, s)
			p.requirePurged(t, s, archive)
			packs = append(packs, s.Snapshot().Packs)
			requireSound(t, s)
		}
		require.Equal(t, packs[0], packs[1])
	}
}

func requireSound(t *testing.T, s *Store) {
	t.Helper()
	for _, info := range s.Snapshot().Packs {
		require.NoError(t, s.packs.Check(t.Context(), &info))
	}
}

const crowdSize = 400

func newCrowded(t *testing.T) *indexed {
	t.Helper()
	l := newIndexed(t)
	l.commit(saves(l.Applied().TimeMs, crowd(l.Applied().TimeMs, crowdSize)...))
	return l
}

func TestAGroupThatHasExpiredNeverGrows(t *testing.T) {
	s := newFixture(t)
	snap := &Snapshot{heads: map[string]head{"a": {}, "b": {}, "c": {}, "d": {}, "e": {}}}
	next := func(seq uint64) *pack.Info {
		return &pack.Info{Sum: [32]byte{7: 4, 8: byte(seq)}, Spans: []pack.Span{{Tenant: "a", First: seq, Last: seq}}}
	}
	first := next(1)
	first.Join(nil, snap.History, 1)
	snap.Packs = []pack.Info{*first}
	expiry := entry.Removal{Tenant: "a", UpTo: 1, Rev: 1}
	s.removals.Add(expiry)
	require.Len(t, s.groupFor(snap, next(2), 1), 1, "the expiry comes after the cut")
	require.Empty(t, s.groupFor(snap, next(2), 2), "a group in between has been forgotten")
	for _, later := range []Applied{{Rev: 1}, {History: 9}} {
		other := *snap
		other.Applied = later
		require.Empty(t, s.groupFor(&other, next(2), 1))
	}

	next(2).Join(snap.Packs, snap.History, 2)
	s.Snapshots.publish(snap)
	purger := s.NewPurger(new(sync.Mutex), in(founding))
	purger.removals.Add(expiry)
	require.False(t, purger.expired(*first), "its group has grown since")
}

func TestALostMemberHidesOnlyItsOwnVerdicts(t *testing.T) {
	t.Parallel()
	l := newCrowded(t)
	l.fill(30)
	require.NoError(t, l.settle())
	group := largestGroup(l.Store)
	lost := &group[len(group)/2]
	own, err := l.ReadsUntil(t.Context()).extent(lost, pack.Span{Tenant: "north"})
	require.NoError(t, errors.Join(err, l.archive.Delete(t.Context(), lost.Name())))
	for after := range uint64(len(l.wagers)) {
		l.extents.known = nil
		page, err := l.Read(entry.Query{Tenant: "north", After: after, Limit: 1})
		if own.First <= after+1 && after < own.Last {
			require.True(t, pack.Lost(err))
		} else {
			require.NoError(t, err)
			require.Equal(t, after+1, page.Saved[0].Seq)
		}
	}
}

func TestAnExpiryOutdatesOnlyItsOwnMembersInTheSearchIndex(t *testing.T) {
	t.Parallel()
	l := newCrowded(t)
	l.fill(30)
	require.NoError(t, l.settle())
	l.requireFound()
	l.remove("bettor 2.", 50)
	l.remove("", 8)
	l.commit(saves(l.Applied().TimeMs + 10))
	require.ErrorIs(t, shrink(t.Context(), l.Store), errIndexing)
	purger := l.newIndexer().Purger
	known := purger.knownPacks()
	known.narrow(t.Context(), purger)
	var concerned []int
	for at := range known.snap.Packs {
		if known.concerned(at, known.expiries) {
			concerned = append(concerned, at)
		}
	}
	require.Equal(t, []int{1, 2, 3}, concerned)
	require.NoError(t, l.settle())
	l.requireFound()
	l.requireForgotten()
	requireSound(t, l.Store)
}

// BenchmarkTenYears makes the list of packs of ten years, in each of which is every tenant, and writes and reads that snapshot.
func BenchmarkTenYears(b *testing.B) {
	for _, tenants := range []int{1, 250, 10_000} {
		b.Run(fmt.Sprint(tenants, " tenants"), func(b *testing.B) {
			dir := b.TempDir()
			require.NoError(b, tenYears(tenants).Write(vfs.Default, dir))
			var before, after runtime.MemStats
			var snap *Snapshot
			for b.Loop() {
				runtime.GC()
				runtime.ReadMemStats(&before)
				var err error
				snap, err = ReadSnapshot(vfs.Default, dir)
				require.NoError(b, err)
				runtime.GC()
				runtime.ReadMemStats(&after)
				runtime.KeepAlive(snap)
			}
			stat, err := vfs.Default.Stat(vfs.Default.PathJoin(dir, SnapshotFile))
			require.NoError(b, err)
			b.ReportMetric(float64(stat.Size())/1e6, "file-MB")
			b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/1e6, "heap-MB")
		})
	}
}

// tenYears joins only the first pack of each group, and copies that for the rest.
func tenYears(tenants int) *Snapshot {
	const packs, beganMs = 370_000, 18e11
	snap, random := &Snapshot{Applied: Applied{Version: version.V2}, heads: map[string]head{}}, rand.NewChaCha8([32]byte{})
	var spans []pack.Span
	for n := range tenants {
		last := uint64(128e9 / tenants)
		spans = append(spans, pack.Span{Tenant: fmt.Sprint("tenant-", n), First: last, Last: last, LeastMs: beganMs, MostMs: beganMs})
		snap.heads[spans[n].Tenant] = head{seq: last}
	}
	for n := range packs {
		info := pack.Info{Bytes: 173e6, FirstIssuedMs: beganMs, LastIssuedMs: beganMs, Spans: spans}
		_, _ = random.Read(info.Sum[:])
		switch {
		case !snap.groupsPacks():
		case n == 0 || info.BeginsGroup(tenants):
			info.Join(nil, beganMs, 128e9)
		default:
			info.Spans, info.Member = snap.Packs[n-1].Spans, snap.Packs[n-1].Member
		}
		snap.Packs = append(snap.Packs, info)
	}
	return snap
}
