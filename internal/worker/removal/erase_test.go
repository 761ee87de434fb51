package removal

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"log/slog"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/protocol/wire"
)

// A rig is the service on a real ledger, with a client for each of the tenant's scopes.
type rig struct {
	*ledger.Client
	service        *Service
	eraser, holder *client.Client
	forgotten      atomic.Int64
	hidden, absent atomic.Bool
	undated        atomic.Bool
	// searching, if set, is called during each search of a subject's past.
	searching atomic.Pointer[func(subject string)]
}

// Latest fails in the archive while hidden is set.
func (r *rig) Latest(ctx context.Context, q ledger.Query) (ledger.Page, error) {
	if r.hidden.Load() {
		return ledger.Page{}, entry.ErrArchive
	}
	page, err := r.Client.Latest(ctx, q)
	if searching := r.searching.Load(); searching != nil {
		(*searching)(q.Subject)
	}
	return page, err
}

// Status has a replica that is down while absent is set.
func (r *rig) Status(ctx context.Context) (ledger.Status, error) {
	status, err := r.Client.Status(ctx)
	if r.absent.Load() {
		status.Members = append(status.Members, ledger.Member{Name: "absent"})
	}
	return status, err
}

func newRig(t *testing.T) *rig {
	t.Helper()
	c := ledgertest.Start(t, 1).Client()
	return newRigOn(t, c, c)
}

func newRigOn(t *testing.T, c *ledger.Client, store catalog.Store) *rig {
	t.Helper()
	r := &rig{Client: c}
	r.service = &Service{Ledger: r, Catalog: catalog.New(store), Forget: func(context.Context, *catalog.Tx, string, string) error {
		r.forgotten.Add(1)
		return nil
	}}
	r.service.Log = slog.New(slog.DiscardHandler)
	r.service.WatchedSince = func(context.Context, *catalog.Tx, string, string, time.Time) (bool, error) { return false, nil }
	r.service.DateMs = func() int64 {
		if r.undated.Load() {
			return 0
		}
		return time.Now().UnixMilli()
	}
	go r.service.Catalog.Follow(t.Context())
	router := web.NewRouter(r.service.Catalog)
	r.service.Mount(router)
	https, roots := httptest.NewTLSServer(router), x509.NewCertPool()
	t.Cleanup(https.Close)
	roots.AddCert(https.Certificate())
	for scope, c := range map[api.Scope]**client.Client{api.ScopeErase: &r.eraser, api.ScopeHold: &r.holder} {
		err := r.service.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			catalog.APIKeys.Put(tx, catalog.HashSecret(string(scope)), catalog.APIKey{Tenant: "north", Scopes: []api.Scope{scope}})
			return nil
		})
		require.NoError(t, err)
		*c, err = client.New(client.Config{URLs: []string{https.URL}, RootCAs: roots, APIKey: string(scope)})
		require.NoError(t, err)
	}
	return r
}

func (r *rig) save(t *testing.T, subjects ...string) (last ledger.Saved) {
	t.Helper()
	for _, subject := range subjects {
		time.Sleep(3 * time.Millisecond)
		now := ledgertest.Now(r.Client)
		p := ledger.Proposal{ID: wire.ChallengeID{0xff}, Tenant: "north", Subject: subject, Epoch: now.Epoch, ExpiresMs: now.Ms + 600_000}
		rand.Read(p.ID[1:])
		var err error
		last, err = r.Save(t.Context(), p)
		require.NoError(t, err)
	}
	return last
}

func (r *rig) whole(t *testing.T, subject string) int {
	t.Helper()
	page, err := r.Read(t.Context(), ledger.Query{Tenant: "north", Subject: subject})
	require.NoError(t, err)
	return len(page.Saved)
}

func (r *rig) changes(t *testing.T) (kinds []api.ChangeKind) {
	t.Helper()
	page, err := r.service.Catalog.Changes(t.Context(), "north", 2)
	require.NoError(t, err)
	for _, c := range page.Changes {
		kinds = append(kinds, c.Kind)
		require.NotContains(t, c.Name+string(c.Before)+string(c.After), "alice")
	}
	return kinds
}

func TestAnErasureIsCountedListedAndPurgedOnceEveryReplicaSaysSo(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.save(t, "alice", "bob", "alice")
	erasure, err := r.eraser.Erase(t.Context(), "alice")
	require.NoError(t, err)
	require.Equal(t, []any{uint64(2), uint64(0), false}, []any{erasure.Verdicts, erasure.Kept, erasure.AtLeast})
	require.Equal(t, []api.ChangeKind{api.ChangeErasure}, r.changes(t))
	purged := func() bool {
		now, err := r.eraser.Erasure(t.Context(), erasure.ID)
		require.NoError(t, err)
		require.Equal(t, erasure, now.Erasure)
		return now.Purged
	}
	require.Eventually(t, purged, ledgertest.Patience, 100*time.Millisecond)
	r.absent.Store(true)
	require.False(t, purged())
	_, err = r.eraser.Erasure(t.Context(), "other")
	require.ErrorContains(t, err, "no such erasure")

	r.hidden.Store(true)
	erasure, err = r.eraser.Erase(t.Context(), "bob")
	require.NoError(t, err)
	r.absent.Store(false)
	require.Equal(t, []any{true, 0, false}, []any{erasure.AtLeast, r.whole(t, "bob"), purged()}, "a count that fails holds nothing up")
}

func TestAHoldStopsErasureAndExpiry(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.save(t, "alice")
	hold, err := r.holder.Hold(t.Context(), api.NewHold{Subject: "alice", Label: "case 1"})
	require.NoError(t, err)
	_, err = r.eraser.Erase(t.Context(), "alice")
	require.ErrorContains(t, err, hold.ID)
	_, err = r.eraser.RemoveHold(t.Context(), hold.ID)
	require.ErrorContains(t, err, "forbidden")
	require.ErrorIs(t, r.service.expire(t.Context(), "north", dueAt(time.Now().Add(time.Hour))), errHeld)
	require.Equal(t, 1, r.whole(t, "alice"))
	all, err := r.holder.Holds(t.Context())
	require.NoError(t, err)
	require.Equal(t, []api.Hold{hold}, all.Holds)

	_, err = r.holder.RemoveHold(t.Context(), hold.ID)
	require.NoError(t, err)
	require.NoError(t, r.service.expire(t.Context(), "north", dueAt(time.Now().Add(time.Hour))))
	require.Zero(t, r.whole(t, "alice"))
	require.Equal(t, []api.ChangeKind{api.ChangeHold, api.ChangeHold}, r.changes(t))
}

func TestAnErasureLeavesVerdictsBelowTheLeastAge(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	old, young := r.save(t, "alice", "alice"), r.save(t, "alice")
	_, err := r.holder.SetLeastAge(t.Context(), 2)
	require.NoError(t, err)
	erasure, err := r.eraser.Erase(t.Context(), "alice")
	require.NoError(t, err)
	require.Equal(t, []any{uint64(0), uint64(3), 3, int64(0)}, []any{erasure.Verdicts, erasure.Kept, r.whole(t, "alice"), r.forgotten.Load()})
	require.Equal(t, []api.ChangeKind{api.ChangeLeastAge, api.ChangeErasure}, r.changes(t))

	r.service.WatchedSince = func(context.Context, *catalog.Tx, string, string, time.Time) (bool, error) {
		return false, api.Refuse(api.CodeConflict, "it is enrolled")
	}
	_, err = r.eraser.Erase(t.Context(), "alice")
	require.ErrorContains(t, err, "it is enrolled")

	later := time.UnixMilli(young.TimeMs).Add(2 * day)
	erased, err := r.service.cover(t.Context(), "north", "alice", 2, later, new(count))
	require.NoError(t, err)
	require.Equal(t, []uint64{old.Seq, 2, 1}, []uint64{erased.UpTo, erased.Verdicts, erased.Kept})
	require.Equal(t, young.TimeMs, erased.KeptFromMs)
}

func TestAServerThatIsOldEnoughIsForgottenThoughItsVerdictsCannotBeCounted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.service.WatchedSince = func(_ context.Context, _ *catalog.Tx, _, subject string, since time.Time) (bool, error) {
		ended := map[string]time.Duration{"recent": day, "old": 3 * day}[subject]
		return time.Since(since) > ended, nil
	}
	_, err := r.holder.SetLeastAge(t.Context(), 2)
	require.NoError(t, err)
	r.hidden.Store(true)
	for forgotten, subject := range []string{"recent", "old"} {
		erasure, err := r.eraser.Erase(t.Context(), subject)
		require.NoError(t, err)
		require.Equal(t, []any{true, int64(forgotten)}, []any{erasure.AtLeast, r.forgotten.Load()})
	}
}

func TestALateListHoldsWhateverHasBeenHeldAndReleasedSince(t *testing.T) {
	t.Parallel()
	store := catalogtest.New()
	r := newRigOn(t, ledgertest.Start(t, 1).Client(), store)
	hold := func() api.Hold {
		hold, err := r.holder.Hold(t.Context(), api.NewHold{Subject: "alice"})
		require.NoError(t, err)
		return hold
	}
	var lost api.Hold
	deliver := store.Lose(t, func() {
		lost = hold()
		_, err := r.holder.SetLeastAge(t.Context(), 30)
		require.NoError(t, err)
	})
	other := hold()
	deliver()
	_, err := r.holder.RemoveHold(t.Context(), other.ID)
	require.NoError(t, err)

	held, err := r.holder.HoldsOf(t.Context(), "alice")
	require.NoError(t, err)
	require.Equal(t, api.Holds{LeastAgeDays: 30, Holds: []api.Hold{lost}}, held)
	_, err = r.eraser.Erase(t.Context(), "alice")
	require.ErrorContains(t, err, lost.ID)
}

func TestALeastAgeKeepsTheEnrolmentsOfAServerThatHasNoVerdict(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.service.WatchedSince = func(context.Context, *catalog.Tx, string, string, time.Time) (bool, error) { return true, nil }
	_, err := r.holder.SetLeastAge(t.Context(), 2)
	require.NoError(t, err)
	_, err = r.eraser.Erase(t.Context(), "silent")
	require.NoError(t, err)
	require.Zero(t, r.forgotten.Load())
}

// recovered is a ledger that has been restored, and has saved nothing since.
type recovered struct {
	Ledger
	floor uint64
}

func (r recovered) Head(ctx context.Context, tenant string) (ledger.Head, error) {
	head, err := r.Ledger.Head(ctx, tenant)
	head.Floor = r.floor
	return head, err
}

func TestAnErasureCoversTheVerdictsThatARestoreLost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.save(t, "alice")
	floor := uint64(time.Now().UnixMicro())
	r.service.Ledger = recovered{r, floor}
	for leastAge, upTo := range map[uint32]uint64{0: floor, 2: floor, 5: 0} {
		erasure, err := r.service.cover(t.Context(), "north", "alice", leastAge, time.Now().Add(3*day), new(count))
		require.NoError(t, err)
		require.Equal(t, upTo, erasure.UpTo)
	}
}

// rolledBack is a ledger that has given up a log, and has saved nothing of the tenant since.
type rolledBack struct {
	Ledger
	givenUp uint64
}

func (r rolledBack) Head(ctx context.Context, tenant string) (ledger.Head, error) {
	head, err := r.Ledger.Head(ctx, tenant)
	head.GivenUp = r.givenUp
	return head, err
}

func TestAnErasureCoversTheVerdictsThatARollbackLost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.save(t, "alice")
	givenUp := uint64(time.Now().UnixMicro())
	r.service.Ledger = rolledBack{r, givenUp}
	erasure, err := r.service.cover(t.Context(), "north", "alice", 0, time.Now(), new(count))
	require.NoError(t, err)
	require.Equal(t, givenUp, erasure.UpTo)
}

func TestAnErasureUnderALeastAgeCoversTheExpiredVerdictsThatAreOldEnough(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	expired := r.save(t, "alice")
	time.Sleep(5 * time.Millisecond)
	young := r.save(t, "bob")
	require.NoError(t, r.service.expire(t.Context(), "north", dueAt(time.UnixMilli(young.TimeMs))))
	for keptFromMs, covered := range map[int64]bool{young.TimeMs: true, expired.TimeMs: false} {
		erasure, err := r.service.cover(t.Context(), "north", "alice", 1, time.UnixMilli(keptFromMs).Add(day), new(count))
		require.NoError(t, err)
		require.Equal(t, covered, erasure.Covers(expired.Seq, expired.TimeMs))
		require.False(t, erasure.Covers(young.Seq, young.TimeMs))
	}
}
