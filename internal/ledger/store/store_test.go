package store

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
)

// A fixture is a store with no Raft above it.
type fixture struct {
	*Store
	t  *testing.T
	fs vfs.FS
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	return newFixtureOn(t, vfs.NewMem())
}

func newFixtureOn(t *testing.T, fs vfs.FS) *fixture {
	t.Helper()
	f := &fixture{t: t, fs: fs}
	f.open()
	t.Cleanup(func() { assert.NoError(t, f.Close()) })
	return f
}

func (f *fixture) open() {
	var err error
	f.Store, err = Open(Options{FS: f.fs, Dir: "/", Log: slog.New(slog.DiscardHandler), Failed: func(err error) { f.t.Error(err) }})
	require.NoError(f.t, err)
}

func (f *fixture) reopen() {
	require.NoError(f.t, f.Close())
	f.open()
}

func (f *fixture) write(term, index, commit uint64, c entry.Command) *raftpb.Entry {
	e := &raftpb.Entry{Term: &term, Index: &index, Data: c.Append(nil)}
	require.NoError(f.t, f.Write([]consensus.Write{{Entries: []*raftpb.Entry{e}, Commit: commit}}))
	return e
}

func (f *fixture) commit(c entry.Command) Outcome {
	index := f.Applied().Index + 1
	outcome, err := f.Apply(f.write(1, index, index, c))
	require.NoError(f.t, err)
	return outcome
}

func proposal(issuedMs int64, n uint64, subject string) entry.Proposal {
	p := entry.Proposal{Tenant: "north", Subject: subject, ExpiresMs: issuedMs + 30_000, Body: []byte(subject)}
	binary.BigEndian.PutUint64(p.ID[:], uint64(issuedMs)<<16)
	binary.BigEndian.PutUint64(p.ID[8:], n)
	return p
}

func saves(timeMs int64, proposals ...entry.Proposal) entry.Command {
	c := entry.Command{Kind: entry.KindSave, TimeMs: timeMs}
	for _, p := range proposals {
		c.Payload = p.Append(c.Payload)
	}
	return c
}

func TestARepeatIsKnownAtAnyAgeAndAfterARestart(t *testing.T) {
	f := newFixture(t)
	p := proposal(1000, 1, "ann")
	p.ExpiresMs = math.MaxInt64
	results := f.commit(saves(1000, p, p)).Results
	require.True(t, results[0].Saved.First)
	repeat := entry.Result{Saved: entry.Saved{ID: p.ID}}
	require.Equal(t, repeat, results[1])
	require.Equal(t, repeat, f.commit(saves(1001, p)).Results[0])
	f.reopen()
	require.Equal(t, repeat, f.commit(saves(1002, p)).Results[0])

	// This one enters the memory of recent challenges, and is then dropped from it.
	q := proposal(5000, 2, "bob")
	q.ExpiresMs = math.MaxInt64
	f.commit(saves(5000, q))
	f.commit(saves(100_000, proposal(100_000, 3, "cy")))
	require.Equal(t, entry.Result{Saved: entry.Saved{ID: q.ID}}, f.commit(saves(100_001, q)).Results[0])
	require.EqualValues(t, 3, f.Applied().Verdicts)
}

func TestALeaderWithASlowClockRevivesNothing(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.commit(saves(31_000, proposal(1000, 1, "ann"))).Results[0].Saved.First, "at its last millisecond")
	f.commit(saves(31_001))
	results := f.commit(saves(2000, proposal(1000, 2, "bob"), proposal(2000, 3, "cy"))).Results
	require.ErrorIs(t, results[0].Err, entry.ErrExpired)
	require.EqualValues(t, 31_001, results[1].Saved.TimeMs)
}

func TestATxnThatLandsTwiceHappensOnce(t *testing.T) {
	f := newFixture(t)
	txn := func(id byte, txn entry.Txn) Outcome {
		return f.commit(entry.Command{Kind: entry.KindTxn, Payload: txn.Append(nil, entry.TxnID{id})})
	}
	create := entry.Txn{If: []entry.Cond{{Key: "a"}}, Put: []entry.KV{{Key: "a"}}}
	require.Equal(t, Outcome{Rev: 1}, txn(1, create))
	require.Equal(t, Outcome{Rev: 1}, txn(1, create))
	require.ErrorIs(t, txn(2, create).Err, entry.ErrConflict)
	txn(3, entry.Txn{Delete: []string{"a"}})
	require.ErrorIs(t, txn(2, create).Err, entry.ErrConflict, "its caller was told so")
}

func TestAReplacedEntryIsNeverApplied(t *testing.T) {
	f := newFixture(t)
	f.write(1, 1, 0, saves(1000, proposal(1000, 1, "replaced")))
	f.write(1, 2, 0, saves(1000, proposal(1000, 2, "replaced")))
	f.write(2, 1, 0, saves(1000, proposal(1000, 3, "kept")))
	f.write(2, 2, 1, saves(1000, proposal(1000, 4, "uncommitted")))
	for range 2 {
		f.reopen()
		page, err := f.Read(entry.Query{Tenant: "north"})
		require.NoError(t, err)
		require.Len(t, page.Saved, 1)
		require.Equal(t, "kept", string(page.Saved[0].Body))
		entries, err := f.Entries(1, 3, math.MaxUint64)
		require.NoError(t, err)
		require.Len(t, entries, 2)
		require.EqualValues(t, 2, entries[0].GetTerm())
	}
}

// Restarts and a restore leave runs that no span covers, and packing takes the start of a span.
func TestASubjectIsFoundAcrossSpans(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 1)), vfs.NewMem()
	open := func() *Store {
		s, err := Open(Options{FS: disk, Dir: "/", Log: slog.New(slog.DiscardHandler), Window: 400 << 10})
		require.NoError(t, err)
		return s
	}
	f := &fixture{t: t, Store: open()}
	var want []uint64
	for round := range 60 {
		var proposals []entry.Proposal
		for range 1 + random.IntN(500) {
			p := proposal(2000, random.Uint64(), fmt.Sprint(random.IntN(300)))
			p.Tenant = []string{"north", "north", "north", "south"}[random.IntN(4)]
			proposals = append(proposals, p)
		}
		for i, result := range f.commit(saves(2000, proposals...)).Results {
			if proposals[i].Subject == "7" && proposals[i].Tenant == "north" {
				want = append(want, result.Saved.Seq)
			}
		}
		switch round {
		case 37:
			require.NoError(t, f.Close())
			f.Store = open()
		case 48:
			f.commit(entry.Command{Kind: entry.KindRestore})
		}
	}
	defer f.Close()
	for range 2 {
		for _, limit := range []int{0, 1, 2} {
			q := entry.Query{Tenant: "north", Subject: "7", Limit: limit}
			require.Equal(t, want, numbers(t, f.Read, q))
			back := numbers(t, f.Latest, q)
			slices.Reverse(back)
			require.Equal(t, want, back)
		}
		require.NoError(t, shrink(t.Context(), f.Store))
		require.NotEmpty(t, f.Snapshot().Packs)
	}
}

func numbers(t *testing.T, read func(entry.Query) (entry.Page, error), q entry.Query) (all []uint64) {
	t.Helper()
	for page := (entry.Page{More: true}); page.More; q.After = page.Next {
		var err error
		page, err = read(q)
		require.NoError(t, err)
		for _, saved := range page.Saved {
			all = append(all, saved.Seq)
		}
	}
	return all
}

func TestChallengesWithTheSameDigestAreToldApart(t *testing.T) {
	f := newFixture(t)
	p, q := proposal(1000, 1, "ann"), proposal(1000, 0, "bob")
	q.ID[len(q.ID)-1] = 1
	require.Equal(t, digestOf(p.ID), digestOf(q.ID))
	for _, first := range []bool{true, false} {
		for _, each := range []entry.Proposal{p, q} {
			require.Equal(t, first, f.commit(saves(1000, each)).Results[0].Saved.First)
			saved, _, err := f.Find(each.ID)
			require.NoError(t, err)
			require.Equal(t, each.Body, saved.Body)
		}
	}
}

func TestOneEntryTellsChallengesWithTheSameDigestApart(t *testing.T) {
	f := newFixture(t)
	p, q := proposal(1000, 1, "ann"), proposal(1000, 0, "bob")
	q.ID[len(q.ID)-1] = 1
	for i, result := range f.commit(saves(1000, p, q, p, q)).Results {
		require.Equal(t, i < 2, result.Saved.First, i)
	}
}

func TestOnlyChallengesNearTheLedgersTimeAreKeptInMemory(t *testing.T) {
	f := newFixture(t)
	for second := range int64(400) {
		f.commit(saves(second*1000, proposal(second*1000, 0, "ann")))
	}
	require.LessOrEqual(t, len(f.recent.slots), 2*36)
	f.reopen()
	require.Empty(t, f.recent.slots)
}
