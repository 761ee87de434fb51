package store

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/protocol/redaction"
	"regioncheck/internal/protocol/tree"
	"regioncheck/internal/protocol/wire"
)

// A purgedPast is a past with erasures and expiries, and a plain model of what they leave.
type purgedPast struct {
	*past
	kept     map[string][]pack.Verdict // by tenant
	removed  map[wire.ChallengeID]bool
	expiries map[string]entry.Removal
}

func secretOf(id wire.ChallengeID) []byte { return fmt.Appendf(nil, "secret %x.", id[8:16]) }

// newPurgedPast makes a removal at each of the given places, and ends with time for their cut.
func newPurgedPast(t *testing.T, seed uint64, length int, places ...int) *purgedPast {
	t.Helper()
	return withRemovals(t, newPast(seed, length), seed, places...)
}

func withRemovals(t *testing.T, before *past, seed uint64, places ...int) *purgedPast {
	t.Helper()
	p := &purgedPast{before, map[string][]pack.Verdict{}, map[wire.ChallengeID]bool{}, map[string]entry.Removal{}}
	whole, random := newFixture(t), rand.New(rand.NewPCG(seed, 4))
	for i, e := range p.entries {
		command, _ := entry.DecodeCommand(e.GetData())
		var proposals []entry.Proposal
		if n := slices.Index(places, i); n >= 0 {
			kv, err := p.remove(n, random, command.TimeMs).KV()
			require.NoError(t, err)
			command.Kind, command.Payload = entry.KindTxn, entry.Txn{Put: []entry.KV{kv}}.Append(nil, entry.TxnID{0, byte(n + 1)})
		} else if command.Kind == entry.KindSave {
			proposals = p.withSecrets(command.Payload)
			command = saves(command.TimeMs, proposals...)
		}
		e.Data = command.Append(nil)
		outcome, err := whole.Apply(whole.write(e.GetTerm(), e.GetIndex(), e.GetIndex(), command))
		require.NoError(t, err)
		for n, result := range outcome.Results {
			if v := result.Saved; v.First {
				v.First, v.Body = false, proposals[n].Body
				p.kept[v.Tenant] = append(p.kept[v.Tenant], pack.Verdict{Saved: v, Subject: proposals[n].Subject})
			}
		}
	}
	last := p.entries[len(p.entries)-1]
	for n := range uint64(4) {
		data := saves(whole.Applied().TimeMs + int64(n+1)*removalGapMs).Append(nil)
		p.entries = append(p.entries, &raftpb.Entry{Term: last.Term, Index: new(last.GetIndex() + n + 1), Data: data})
	}
	return p
}

// withSecrets also leaves out the repeats of removed verdicts, which a leader answers without the log.
func (p *purgedPast) withSecrets(payload []byte) (proposals []entry.Proposal) {
	for len(payload) > 0 {
		next, size, _ := entry.NextProposal(payload)
		if next.Body, payload = secretOf(next.ID), payload[size:]; !p.removed[next.ID] {
			proposals = append(proposals, next)
		}
	}
	return proposals
}

// remove takes turns at erasing and expiring.
func (p *purgedPast) remove(n int, random *rand.Rand, timeMs int64) *entry.Removal {
	tenant, subject := []string{"north", "south"}[n/2%2], []string{"ann", "bob", "cy"}[random.IntN(3)]
	r, kept := entry.Removal{ID: fmt.Sprint(n), Tenant: tenant, AtMs: timeMs}, p.kept[tenant]
	if n%2 == 0 {
		r.Subject, r.UpTo, r.By = entry.SubjectHash(tenant, subject), kept[len(kept)-1].Seq, fmt.Sprint("key ", n)
		for i := range kept {
			if v := &kept[i]; v.Subject == subject {
				v.Body, v.Subject = redaction.Redaction{BodyHash: sha256.Sum256(v.Body), AtMs: timeMs, By: r.By}.Encode(), ""
				p.removed[v.ID] = true
			}
		}
		return &r
	}
	count := len(kept)/2 + random.IntN(len(kept)/2)
	r.After, r.UpTo, r.Chain = p.expiries[tenant].UpTo, kept[count].Seq, kept[count].Chain
	for _, v := range kept[:count+1] {
		p.removed[v.ID] = true
	}
	p.kept[tenant], p.expiries[tenant] = kept[count+1:], r
	return &r
}

// requireShown compares every read with the model.
func (p *purgedPast) requireShown(t *testing.T, s *Store) {
	t.Helper()
	byID := map[wire.ChallengeID]entry.Saved{}
	for tenant, kept := range p.kept {
		for _, subject := range []string{"", "ann", "bob"} {
			var want []entry.Saved
			for _, v := range kept {
				if byID[v.ID] = v.Saved; subject == "" || v.Subject == subject {
					want = append(want, v.Saved)
				}
			}
			for _, read := range []func(entry.Query) (entry.Page, error){s.Read, s.Latest} {
				var got []entry.Saved
				for page := (entry.Page{More: true}); page.More; got = append(got, page.Saved...) {
					var err error
					page, err = read(entry.Query{Tenant: tenant, Subject: subject, After: page.Next, Limit: 50})
					require.NoError(t, err)
				}
				require.Equal(t, want, got)
				slices.Reverse(want)
			}
		}
		head, err := s.Head(tenant)
		require.NoError(t, err)
		end, err := s.Prove(entry.ProofQuery{Tenant: tenant, Frontier: head.Seq})
		require.NoError(t, err)
		require.Equal(t, []any{p.expiries[tenant].UpTo, p.expiries[tenant].Chain}, []any{head.Expired, head.ExpiredChain})
		for _, v := range kept[:min(len(kept), 3)] {
			proofs, err := s.Prove(entry.ProofQuery{Tenant: tenant, Size: end.Frontier.Size, Seqs: []uint64{v.Seq}})
			require.NoError(t, err)
			require.True(t, end.Frontier.Head().Includes(tree.Leaf{Seq: v.Seq, Chain: v.Chain}, proofs.Inclusions[0].Index, proofs.Inclusions[0].Hashes))
		}
	}
	for _, proposal := range p.proposals {
		saved, _, err := s.Find(proposal.ID)
		require.NoError(t, err)
		require.Equal(t, byID[proposal.ID], saved)
	}
}

// requirePurged searches every byte.
func (p *purgedPast) requirePurged(t *testing.T, s *Store, archive *packtest.Archive) {
	t.Helper()
	stored := packtest.Stored{}.AddFolder(t, s.opts.FS, "/").AddArchive(t, archive)
	require.NotEmpty(t, p.removed)
	for id := range p.removed {
		require.Empty(t, stored.Holding(secretOf(id)))
	}
	for _, v := range p.kept["north"] {
		require.Equal(t, !p.removed[v.ID], len(stored.Holding(secretOf(v.ID))) > 0, "the search finds what is there")
	}
	require.False(t, slices.ContainsFunc(s.Snapshot().Packs, func(info pack.Info) bool { return s.removals.Expired(info.Spans...) }))
	require.Equal(t, len(s.Snapshot().Packs), len(list(t, s.opts.FS, "/packs"))+len(archive.Names()), "expired packs are deleted")
}

func TestRemovedVerdictsLeaveReadsAtOnceAndThenEveryFile(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p, disk, objects := newPurgedPast(t, seed, 250, 60, 100, 140, 180, 240), vfs.NewMem(), new(packtest.Archive)
			archive := []pack.Archive{nil, objects}[seed%2]
			whole, s := newFixture(t), mustOpenSmall(t, disk, archive)
			p.feed(t, whole.Store, len(p.entries))
			require.True(t, slices.ContainsFunc(p.kept["north"], func(v pack.Verdict) bool { return redaction.Is(v.Body) }))
			p.requireShown(t, whole.Store)
			for upTo := 7; upTo < 250; upTo += 7 {
				p.feed(t, s, upTo)
				require.NoError(t, shrink(t.Context(), s))
				if upTo%70 == 0 {
					require.NoError(t, errors.Join(s.Close(), disk.RemoveAll("/index")))
					s = mustOpenSmall(t, disk, archive)
				}
			}
			defer s.Close()
			p.feed(t, s, len(p.entries))
			p.requireShown(t, s)
			require.NoError(t, shrink(t.Context(), s))
			p.requireShown(t, s)
			p.requirePurged(t, s, objects)
		})
	}
}

// One has packed as it went, and the other all at the end.
func TestReplicasCutAtTheSameEntriesForRemovals(t *testing.T) {
	t.Parallel()
	p, archive := newPurgedPast(t, 5, 200, 50, 52, 190), new(packtest.Archive)
	var stores []*Store
	for _, step := range []int{3, len(p.entries)} {
		s := mustOpenSmall(t, vfs.NewMem(), archive)
		defer s.Close()
		for upTo := step; upTo < len(p.entries)+step; upTo += step {
			p.feed(t, s, min(upTo, len(p.entries)))
			require.NoError(t, shrink(t.Context(), s))
		}
		p.requireShown(t, s)
		stores = append(stores, s)
	}
	require.Equal(t, stores[0].Snapshot().Packs, stores[1].Snapshot().Packs)
	p.requirePurged(t, stores[0], archive)
}

var purgeStride = flag.Int64("purge-stride", 11, "fail only one in so many of a purge's 400 steps; .ci/run fails each")

func TestACrashOrAnErrorAtAnyStepOfAPurgeLosesNothingAndLeavesNothing(t *testing.T) {
	t.Parallel()
	p, disk, archive := newPurgedPast(t, 1, 44, 40, 41, 42, 43), vfs.NewCrashableMem(), new(packtest.Archive)
	s := mustOpenSmall(t, disk, archive)
	p.feed(t, s, 40)
	require.NoError(t, shrink(t.Context(), s))
	require.Positive(t, s.Snapshot().Archived)
	p.feed(t, s, len(p.entries))
	want := everything(t, s)
	require.NoError(t, s.Close())
	atEveryStep(t, *purgeStride, disk, archive, func(s *Store) error { return shrink(t.Context(), s) }, func(s *Store) {
		require.Equal(t, want, everything(t, s))
		require.NoError(t, shrink(t.Context(), s))
		require.Equal(t, want, everything(t, s))
		p.requirePurged(t, s, archive)
	})
}

func TestABlockThatIsDroppedTooEarlyIsReported(t *testing.T) {
	t.Parallel()
	p, archive := newPurgedPast(t, 1, 60, 58, 59), new(packtest.Archive)
	early, late := mustOpenSmall(t, vfs.NewMem(), archive), mustOpenSmall(t, vfs.NewMem(), archive)
	defer early.Close()
	defer late.Close()
	p.feed(t, early, 58)
	p.feed(t, late, len(p.entries))
	require.NoError(t, errors.Join(shrink(t.Context(), early), shrink(t.Context(), late)))
	require.Empty(t, early.removals.Between(0, math.MaxUint64))
	first := &early.Snapshot().Packs[0]
	require.Contains(t, archive.Names(), first.Name())
	require.ErrorIs(t, early.packs.Check(t.Context(), first), pack.ErrAltered)
	_, err := early.Read(entry.Query{Tenant: "north"})
	require.ErrorIs(t, err, pack.ErrAltered)
}

func TestAnErasureCanForgetTheNameOfADeletedKey(t *testing.T) {
	f := newFixture(t)
	erasure, err := (&entry.Removal{Tenant: "north", Subject: [32]byte{1}}).KV()
	require.NoError(t, err)
	for n, txn := range []entry.Txn{
		{Put: []entry.KV{{Key: "server/secret", Value: []byte("secret")}}}, {Delete: []string{"server/secret"}},
		{Put: []entry.KV{erasure}, Delete: []string{"server/secret"}},
	} {
		f.commit(entry.Command{Kind: entry.KindTxn, Payload: txn.Append(nil, entry.TxnID{byte(n)})})
		if n == 0 {
			require.NoError(t, f.index.Flush())
		}
	}
	for range 2 {
		f.commit(saves(2 * removalGapMs))
	}
	require.NoError(t, shrink(t.Context(), f.Store))
	// The index deletes its old files in the background.
	require.Eventually(t, func() bool { return packtest.Stored{}.AddFolder(t, f.fs, "/").Holding([]byte("secret")) == nil }, 10*time.Second, time.Millisecond)
	for after, full := range map[uint64]bool{1: true, 2: false} {
		changes, _, err := f.Changes(after, nil)
		require.NoError(t, err)
		require.Equal(t, full, changes.Full, "a copy that missed the deletion starts again")
	}
}

func TestAPurgeTakesAReplacedValueOutOfTheIndexsFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	holding := func() []string {
		return packtest.Stored{}.AddFolder(t, f.fs, f.path("index")).Holding([]byte("secret"))
	}
	for n, value := range []string{"secret", "erased"} {
		txn := entry.Txn{Put: []entry.KV{{Key: "formerserver/a", Value: []byte(value)}}}
		f.commit(entry.Command{Kind: entry.KindTxn, Payload: txn.Append(nil, entry.TxnID{byte(n)})})
		require.NoError(t, f.index.Flush())
	}
	require.NoError(t, f.index.DeleteRange([]byte{tableChange}, []byte{tableChange + 1}, pebble.NoSync)) // as packing does
	require.NotEmpty(t, holding())
	require.NoError(t, f.index.purge(t.Context(), 1))
	require.Eventually(t, func() bool { return holding() == nil }, 10*time.Second, time.Millisecond)
}

func TestAStreamOfErasuresCutsTheLogOnlyEveryFewMinutes(t *testing.T) {
	f := newFixture(t)
	var cuts []int64
	step := func(second int64) {
		erasure, err := (&entry.Removal{ID: fmt.Sprint(f.Applied().Index), Tenant: "north", Subject: [32]byte{1}, AtMs: second * 1000}).KV()
		require.NoError(t, err)
		txn := entry.Txn{Put: []entry.KV{erasure}}
		f.commit(entry.Command{Kind: entry.KindTxn, TimeMs: second * 1000, Payload: txn.Append(nil, entry.TxnID{byte(f.Applied().Index)})})
		packed, err := f.Pack(t.Context(), f.Applied().Index)
		if require.NoError(t, err); packed {
			cuts = append(cuts, f.Snapshot().TimeMs/1000)
		}
	}
	for second := int64(10_000); second < 10_700; second += 20 {
		step(second)
	}
	f.commit(entry.Command{Kind: entry.KindEpochV1, TimeMs: 1000, Payload: appendNumber(nil, 1)})
	step(20)
	require.Equal(t, []int64{10_020, 10_060, 10_100, 10_140, 10_320, 10_620, 1}, cuts)
}
