package store

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
)

const recoveredMs = 18e11

// commitRecovered is commit in a history that began at recoveredMs.
func (f *fixture) commitRecovered(c entry.Command) Outcome {
	index := f.Applied().Index + 1
	outcome, err := f.Apply(f.write(entry.History(recoveredMs).FirstTerm(), index, index, c))
	require.NoError(f.t, err)
	return outcome
}

func TestUnconfirmedChangesMeetTheirConditionsAsTheyWouldHave(t *testing.T) {
	f := newFixture(t)
	change := func(kind entry.Kind, id byte, rev uint64) entry.Command {
		txn := entry.Txn{If: []entry.Cond{{Key: "key", Rev: rev}}, Put: []entry.KV{{Key: "key"}}}
		return entry.Command{Kind: kind, Payload: txn.Append(nil, entry.TxnID{id})}
	}
	rev := f.commit(change(entry.KindTxn, 1, 0)).Rev
	aside := saves(1, proposal(1, 1, "ann"))
	aside.Kind = entry.KindUnconfirmedSave
	f.commitRecovered(aside)
	require.NoError(t, f.commitRecovered(change(entry.KindUnconfirmedTxn, 2, rev)).Err)
	require.NoError(t, f.commitRecovered(change(entry.KindUnconfirmedTxn, 3, rev+1)).Err)
	require.ErrorIs(t, f.commitRecovered(change(entry.KindUnconfirmedTxn, 4, rev+1)).Err, entry.ErrConflict)
	require.Greater(t, f.commitRecovered(change(entry.KindTxn, 5, rev+2)).Rev, entry.History(recoveredMs).Floor())
	require.Zero(t, f.Applied().Verdicts)
}

func TestOnlyWhatCanBeAppliedIsMissing(t *testing.T) {
	f := newFixture(t)
	kept := f.commit(saves(1, proposal(1, 1, "ann"))).Results[0].Saved
	list := &Note{Founding: 1, List: entry.List{Removals: []entry.Removal{
		{ID: "of a lost verdict", Tenant: "north", UpTo: 2, Chain: [32]byte{2}, AtMs: recoveredMs - 1},
		{ID: "written by hand", Tenant: strings.Repeat("n", entry.MaxName), Subject: [32]byte{1}},
	}}}
	list.Lasting = []entry.Lasting{{ID: "no key", Writes: []entry.Write{{}}}, {ID: "a removal", Writes: []entry.Write{{Key: entry.RemovalKind + "/north/1"}}}}
	missing, err := f.Missing(list)
	require.NoError(t, err)
	require.Empty(t, missing.Lasting)
	require.Len(t, missing.Removals, 1)
	require.Equal(t, []any{kept.Seq, kept.Chain}, []any{missing.Removals[0].UpTo, missing.Removals[0].Chain})

	f.commitRecovered(saves(recoveredMs, proposal(recoveredMs, 2, "bob")))
	missing, err = f.Missing(list)
	require.NoError(t, err)
	require.Len(t, missing.Removals, 1)
	require.Equal(t, []any{kept.Seq, kept.Chain}, []any{missing.Removals[0].UpTo, missing.Removals[0].Chain}, "the log must start after a chain that it had")
}

func TestALateExpiryEndsAtAVerdictThatTheLogHad(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"in the log", "in a pack that has gone", "in a pack with later ones"} {
		l := newForcedLedger(t, nil)
		l.save(entry.KindSave, "ann first", "ann second", "ann third")
		old, err := l.Read(entry.Query{Tenant: "north"})
		require.NoError(t, err)
		if where == "in a pack that has gone" {
			l.purge(erasureOf("nobody", 3))
			require.NoError(t, l.disk.Remove(l.packs.Path(&l.Snapshot().Packs[0])))
		}
		l.term = laterHistory.FirstTerm()
		l.save(entry.KindSave, "bob later")
		if where == "in a pack with later ones" {
			l.purge(erasureOf("nobody", 3))
		}
		for upTo, last := range map[uint64]entry.Saved{2: old.Saved[1], 3: old.Saved[2], 9: old.Saved[2]} {
			expiry := entry.Removal{ID: "late", Tenant: "north", UpTo: upTo, AtMs: l.timeMs}
			if upTo == last.Seq {
				expiry.Chain = last.Chain
			}
			missing, err := l.Missing(&Note{Founding: 1, List: entry.List{Removals: []entry.Removal{expiry}}})
			require.NoError(t, err)
			require.Len(t, missing.Removals, 1, where)
			got := missing.Removals[0]
			require.Equal(t, []any{last.Seq, last.Chain, expiry}, []any{got.UpTo, got.Chain, got.Whole()}, where)
		}
	}
}

func TestAnExpiryOfAnotherHistoryEndsAtAVerdictThatTheLogHad(t *testing.T) {
	t.Parallel()
	for _, before := range [][]string{nil, {"ann first", "ann second"}} {
		l := newForcedLedger(t, nil)
		l.put(entry.KV{Key: "first/entry", Value: []byte("1")})
		l.save(entry.KindSave, before...)
		last, err := l.Head("north")
		require.NoError(t, err)
		l.term = laterHistory.FirstTerm()
		l.save(entry.KindSave, "bob later")
		expiry := entry.Removal{ID: "other", Tenant: "north", UpTo: 5, AtMs: int64(laterHistory) + 1000}
		expiry.Chain[0] = 1
		missing, err := l.Missing(&Note{Founding: 1, List: entry.List{Removals: []entry.Removal{expiry}}})
		require.NoError(t, err)
		require.Len(t, missing.Removals, 1)
		got := missing.Removals[0]
		require.Equal(t, []any{last.Seq, last.Chain, expiry}, []any{got.UpTo, got.Chain, got.Whole()})
	}
}

func TestALateExpiryThatEndsInAGapWithinAPackIsCutDown(t *testing.T) {
	t.Parallel()
	l := newForcedLedger(t, nil)
	l.save(entry.KindSave, "ann first", "ann second")
	last, err := l.Head("north")
	require.NoError(t, err)
	l.term = laterHistory.FirstTerm()
	l.save(entry.KindSave, "bob later")
	l.purge(erasureOf("nobody", 2))
	l.term = (laterHistory + 2000).FirstTerm()
	l.save(entry.KindSave, "bob latest")
	expiry := entry.Removal{ID: "other", Tenant: "north", UpTo: 5, Chain: [32]byte{1}, AtMs: int64(laterHistory) + 1000}
	missing, err := l.Missing(&Note{Founding: 1, List: entry.List{Removals: []entry.Removal{expiry}}})
	require.NoError(t, err)
	require.Equal(t, []entry.Removal{expiry.CutTo(last.Seq, last.Chain)}, missing.Removals)
}

// All clocks were a year ahead when most replicas started, so the lost numbers are above those that follow the restore.
func TestALateExpiryWithNumbersFromAWrongClockSparesLaterVerdicts(t *testing.T) {
	f := newFixture(t)
	old := f.commit(saves(1, proposal(1, 1, "ann"))).Results[0].Saved
	require.True(t, f.commitRecovered(saves(recoveredMs, proposal(recoveredMs, 2, "bob"))).Results[0].Saved.First)
	expiry := entry.Removal{ID: "late", Tenant: "north", UpTo: entry.FloorAt(recoveredMs + 3e10), Chain: [32]byte{1}, AtMs: recoveredMs - 1}
	missing, err := f.Missing(&Note{Founding: 1, List: entry.List{Removals: []entry.Removal{expiry}}})
	require.NoError(t, err)
	require.Equal(t, []entry.Removal{expiry.CutTo(old.Seq, old.Chain)}, missing.Removals)
}

func TestOnlyWhatCouldHaveBeenReturnedIsSetAside(t *testing.T) {
	f := newFixture(t)
	decided, late, open := proposal(50_000, 1, "ann"), proposal(1, 2, "bob"), proposal(50_000, 3, "cy")
	f.commit(saves(50_000, decided))
	tail := saves(50_001, decided, late, open)
	tail.Kind = entry.KindUnconfirmedSave
	f.commitRecovered(tail)
	for _, p := range []*entry.Proposal{&decided, &late, &open} {
		kv, err := entry.SetAsideOf(p, tail.TimeMs)
		require.NoError(t, err)
		found, err := f.versions(entry.Txn{Put: []entry.KV{kv}})
		require.NoError(t, err)
		require.Equal(t, p == &open, found[kv.Key].live, p.Subject)
	}
}

func TestAVerdictThatWasJudgedBeforeItsSubjectsErasureIsNotSetAside(t *testing.T) {
	f := newFixture(t)
	f.commit(entry.Raise{To: version.V3}.Command(0))
	erasure := entry.Removal{ID: "ann", Tenant: "north", Subject: entry.SubjectHash("north", "ann"), VoidsSaves: true}
	kv, err := erasure.KV()
	require.NoError(t, err)
	erased := f.commit(entry.Command{Kind: entry.KindTxn, Payload: entry.Txn{Put: []entry.KV{kv}}.Append(nil, entry.TxnID{1})}).Rev
	before, after, other := proposal(1000, 1, "ann"), proposal(1000, 2, "ann"), proposal(1000, 3, "bob")
	before.CatalogRev, after.CatalogRev, other.CatalogRev = erased-1, erased, erased-1
	tail := saves(1000, before, after, other)
	tail.Kind = entry.KindUnconfirmedSave
	f.commitRecovered(tail)
	for i, p := range []*entry.Proposal{&before, &after, &other} {
		kv, err := entry.SetAsideOf(p, tail.TimeMs)
		require.NoError(t, err)
		found, err := f.versions(entry.Txn{Put: []entry.KV{kv}})
		require.NoError(t, err)
		require.Equal(t, p != &before, found[kv.Key].live, i)
	}
}

func TestALeastAgeKeepsVerdictsThatAreSetAside(t *testing.T) {
	f := newFixture(t)
	p := proposal(50_000, 1, "ann")
	tail := saves(50_000, p)
	tail.Kind = entry.KindUnconfirmedSave
	f.commitRecovered(tail)
	aside, err := entry.SetAsideOf(&p, tail.TimeMs)
	require.NoError(t, err)
	for n, id := range []string{"too young", "old enough"} {
		erasure := entry.Removal{ID: id, Tenant: p.Tenant, Subject: entry.SubjectHash(p.Tenant, "ann"), KeptFromMs: tail.TimeMs + int64(n)}
		kv, err := erasure.KV()
		require.NoError(t, err)
		txn := entry.Txn{Put: []entry.KV{kv}}
		require.NoError(t, f.commitRecovered(entry.Command{Kind: entry.KindTxn, Payload: txn.Append(nil, entry.TxnID{byte(n)})}).Err)
		found, err := f.versions(entry.Txn{Put: []entry.KV{aside}})
		require.NoError(t, err)
		require.Equal(t, id == "too young", found[aside.Key].live, id)
	}
}
