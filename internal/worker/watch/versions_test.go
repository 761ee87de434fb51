package watch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
)

// hurried is a ledger that gives short pages, and whose reader runs out of time after some rows.
type hurried struct {
	*catalogtest.Store
	rowsLeft int
}

func (h *hurried) Scan(ctx context.Context, keys ledger.Range) (ledger.Rows, error) {
	const pageRows = 50
	if h.rowsLeft <= 0 {
		return ledger.Rows{}, context.DeadlineExceeded
	}
	page, err := h.Store.Scan(ctx, keys)
	if len(page.Entries) > pageRows {
		page.Next = page.Entries[pageRows].Key
		page.Entries = page.Entries[:pageRows]
	}
	h.rowsLeft -= len(page.Entries)
	return page, err
}

func TestASearchForFormerVersionsKeepsItsProgress(t *testing.T) {
	r := newRig(t)
	r.enrol("early", "late")
	was := serversOf(r.Catalog.Snapshot(), cobalt)
	r.remove("early")
	for edit := range 8 {
		r.fail(time.Second)
		_, err := r.tenant.Enrol(t.Context(), listOf(100, float64(edit)/100))
		require.NoError(t, err)
	}
	r.fail(time.Second)
	r.remove("late")

	s, store := r.coordinator(), &hurried{Store: r.store}
	s.Catalog = catalog.New(store)
	snapshot, err := s.Catalog.Sync(t.Context())
	require.NoError(t, err)
	for _, want := range []error{context.DeadlineExceeded, context.DeadlineExceeded, nil} {
		store.rowsLeft = 300
		found := map[string]*server{was["early"].version(): nil, was["late"].version(): nil}
		require.ErrorIs(t, s.findVersions(t.Context(), snapshot, cobalt, 0, found), want)
		require.NotNil(t, found[was["early"].version()])
		require.Equal(t, want == nil, found[was["late"].version()] != nil)
	}
}

// hangsFor is a ledger that never gives one tenant's head, and says when it is asked for another's.
type hangsFor struct {
	*rig
	tenant string
	others func()
}

func (h hangsFor) Head(ctx context.Context, tenant string) (ledger.Head, error) {
	if tenant == h.tenant {
		<-ctx.Done()
	}
	h.others()
	return ledger.Head{}, context.Canceled
}

func TestASlowTenantHoldsUpNoOthersFeed(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	_, err := r.other.Enrol(t.Context(), []api.Server{{Name: "b", Placement: denver}})
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		s, began := r.coordinator(), time.Now()
		s.Catalog = r.Catalog
		s.Ledger = hangsFor{r, cobalt, cancel}
		require.ErrorIs(t, s.followAll(ctx), context.Canceled)
		require.Less(t, time.Since(began), time.Second)
	})
}
