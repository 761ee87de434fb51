package removal

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
)

// purgedTo is a ledger whose one replica has purged up to a revision.
type purgedTo struct {
	Ledger
	rev, unlistedFrom atomic.Uint64
	partlyListed      entry.PartialPurge
}

func (p *purgedTo) Status(context.Context) (ledger.Status, error) {
	return ledger.Status{Members: []ledger.Member{{Leads: true, Purged: p.rev.Load(), UnlistedFrom: p.unlistedFrom.Load(), PartlyListed: p.partlyListed}}}, nil
}

// recoveredRig has erased the watched server alice, whose enrolments a recovery has then brought back.
func recoveredRig(t *testing.T, beforeTheList func(*rig)) (*rig, api.Erasure) {
	t.Helper()
	store := catalogtest.New()
	r := newRigOn(t, ledgertest.Start(t, 1).Client(), store)
	r.service.WatchedSince = func(context.Context, *catalog.Tx, string, string, time.Time) (bool, error) { return true, nil }
	r.service.Erased = func(context.Context, *catalog.Tx, *ledger.Removal) (string, error) { return "alice", nil }
	r.save(t, "alice", "alice")
	var erasure api.Erasure
	var listed ledger.Removal
	deliver := store.Lose(t, func() {
		var err error
		erasure, err = r.eraser.Erase(t.Context(), "alice")
		require.NoError(t, err)
		listed, _, err = removals.Get(t.Context(), r.service.Catalog, "north/"+erasure.ID)
		require.NoError(t, err)
	})
	r.forgotten.Store(0)
	beforeTheList(r)
	deliver()
	require.NoError(t, r.service.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		removals.Put(tx, listed.Name(), listed)
		return nil
	}))
	return r, erasure
}

// restored is a ledger that has lost a history.
type restored struct{ Ledger }

func (r restored) Head(ctx context.Context, tenant string) (ledger.Head, error) {
	head, err := r.Ledger.Head(ctx, tenant)
	head.Floor = 1e15
	return head, err
}

func TestAnErasureReachesAServerThatOnlyALostHistoryHas(t *testing.T) {
	t.Parallel()
	store := catalogtest.New()
	r := newRigOn(t, ledgertest.Start(t, 1).Client(), store)
	r.service.Ledger = restored{r}
	r.service.Erased = func(context.Context, *catalog.Tx, *ledger.Removal) (string, error) { return "alice", nil }
	store.Lose(t, func() {
		_, err := r.eraser.Erase(t.Context(), "alice")
		require.NoError(t, err)
	})()
	r.forgotten.Store(0)
	_, err := r.service.Catalog.Sync(t.Context())
	require.NoError(t, err)
	require.NoError(t, r.service.Redo(t.Context()))
	require.EqualValues(t, 1, r.forgotten.Load())
}

func TestRemovalsNameTheHistoryOfTheirNumbers(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.save(t, "alice")
	r.service.Ledger = restored{r}
	_, err := r.eraser.Erase(t.Context(), "alice")
	require.NoError(t, err)
	require.NoError(t, r.service.expire(t.Context(), "north", dueAt(time.Now().Add(day))))
	var named []entry.History
	require.NoError(t, removals.Each(t.Context(), r.service.Catalog, "north/", "north/"+ledger.LastKey, func(_ string, made *ledger.Removal) {
		named = append(named, made.MadeIn)
	}))
	require.Equal(t, []entry.History{1e12, 1e12}, named)
}

func TestAServerIsErasedAgainOnlyAsFarAsTheLedgerAppliedItsErasure(t *testing.T) {
	t.Parallel()
	r, erasure := recoveredRig(t, func(*rig) {})
	require.NoError(t, r.service.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		whole, _ := removals.Read(tx, "north/"+erasure.ID)
		removals.Put(tx, whole.Name(), whole.CutTo(erasure.UpTo-1, whole.Chain))
		return nil
	}))
	require.NoError(t, r.service.Redo(t.Context()))
	require.EqualValues(t, 1, r.forgotten.Load())
	upTo, err := ErasedUpTo(t.Context(), r.service.Catalog, "north")
	require.NoError(t, err)
	require.Equal(t, erasure.UpTo-1, upTo("alice"))
}

func TestALaterHoldDoesNotBringAnErasedServerBack(t *testing.T) {
	t.Parallel()
	r, _ := recoveredRig(t, func(r *rig) {
		_, err := r.holder.Hold(t.Context(), api.NewHold{Subject: "alice"})
		require.NoError(t, err)
	})
	require.NoError(t, r.service.Redo(t.Context()))
	require.EqualValues(t, 1, r.forgotten.Load())
}

func TestAnErasureIsNotPurgedUntilWhatARecoveryBroughtBackIs(t *testing.T) {
	t.Parallel()
	r, erasure := recoveredRig(t, func(*rig) {})
	replica := &purgedTo{Ledger: r}
	r.service.Ledger = replica
	purged := func(upTo uint64) bool {
		replica.rev.Store(upTo)
		state, err := r.eraser.Erasure(t.Context(), erasure.ID)
		require.NoError(t, err)
		return state.Purged
	}
	_, rev, err := removals.GetWithRevision(t.Context(), r.service.Catalog, "north/"+erasure.ID)
	require.NoError(t, err)
	require.False(t, purged(rev+100), "it waits to be made again")
	require.NoError(t, r.service.Redo(t.Context()))
	require.False(t, purged(rev), "the enrolments are still on the replica's disk")
	require.True(t, purged(rev+1))
}

func TestAnErasureIsNotPurgedBeforeItsLastListing(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.save(t, "alice")
	erasure, err := r.eraser.Erase(t.Context(), "alice")
	require.NoError(t, err)
	_, rev, err := removals.GetWithRevision(t.Context(), r.service.Catalog, "north/"+erasure.ID)
	require.NoError(t, err)
	replica := &purgedTo{Ledger: r}
	replica.rev.Store(rev)
	r.service.Ledger = replica
	for unlistedFrom, want := range map[uint64]bool{0: true, 1: false, rev: false, rev + 1: true} {
		replica.unlistedFrom.Store(unlistedFrom)
		state, err := r.eraser.Erasure(t.Context(), erasure.ID)
		require.NoError(t, err)
		require.Equal(t, want, state.Purged, unlistedFrom)
	}
	replica.unlistedFrom.Store(1)
	for locked, want := range map[string]bool{"north": false, "south": true} {
		replica.partlyListed = entry.PartialPurge{Rev: rev, Except: []string{locked}}
		state, err := r.eraser.Erasure(t.Context(), erasure.ID)
		require.NoError(t, err)
		require.Equal(t, want, state.Purged, locked)
	}
}
