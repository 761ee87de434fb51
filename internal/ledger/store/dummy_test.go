package store

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

func dummies(count int) []entry.Proposal {
	return slices.Repeat([]entry.Proposal{entry.Dummy(700)}, count)
}

func TestDummiesUseNoNumberAndLeaveNothingOnceTheLogIsPacked(t *testing.T) {
	t.Parallel()
	l := newForcedLedger(t, nil)
	onlyDummies := func() {
		for range 200 {
			l.commit(saves(l.timeMs, dummies(10)...))
		}
		l.commit(saves(l.timeMs)) // The last entry is never packed.
		require.NoError(t, shrink(t.Context(), l.Store))
		require.Less(t, l.Backlog(1), 1.0)
	}
	onlyDummies()
	require.Positive(t, l.Snapshot().Index)
	require.Empty(t, l.Snapshot().Packs)

	ann, bob := proposal(l.timeMs, 1, "ann"), proposal(l.timeMs, 2, "bob")
	l.commit(saves(l.timeMs, slices.Concat(dummies(1), []entry.Proposal{ann}, dummies(2), []entry.Proposal{bob}, dummies(1))...))
	onlyDummies()
	require.NoError(t, l.Close())
	l.Store = mustOpenSmall(t, l.disk, nil)
	require.Len(t, l.Snapshot().Packs, 1)
	require.EqualValues(t, 2, l.Snapshot().Verdicts)
	page, err := l.Read(entry.Query{Tenant: "north"})
	require.NoError(t, err)
	require.Len(t, page.Saved, 2)
	for i, p := range []entry.Proposal{ann, bob} {
		require.Equal(t, []any{p.ID, p.Body, uint64(i + 1)}, []any{page.Saved[i].ID, page.Saved[i].Body, page.Saved[i].Seq})
	}
}

func TestAForceSetsNoDummyAside(t *testing.T) {
	f := newFixture(t)
	dummy := entry.Dummy(700)
	tail := saves(0, dummy)
	tail.Kind = entry.KindUnconfirmedSave
	f.commitRecovered(tail)
	kv, err := entry.SetAsideOf(&dummy, tail.TimeMs)
	require.NoError(t, err)
	found, err := f.versions(entry.Txn{Put: []entry.KV{kv}})
	require.NoError(t, err)
	require.False(t, found[kv.Key].live)
}
