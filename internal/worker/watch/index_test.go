package watch

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// rowCounter is a ledger that counts the rows which are scanned.
type rowCounter struct {
	*catalogtest.Store
	rows atomic.Int64
}

func (c *rowCounter) Scan(ctx context.Context, keys ledger.Range) (ledger.Rows, error) {
	page, err := c.Store.Scan(ctx, keys)
	c.rows.Add(int64(len(page.Entries)))
	return page, err
}

func TestAnErasureFindsAllOfAServerWithoutReadingTheOthersHistory(t *testing.T) {
	const others, edits = 100, 30
	r := newRig(t)
	r.enrol("leaver")
	for edit := range edits + 1 {
		r.fail(time.Second)
		r.change("leaver", api.ServerChange{Site: fmt.Sprint("site ", edit)})
		_, err := r.tenant.Enrol(t.Context(), listOf(others, float64(edit)/100))
		require.NoError(t, err)
	}
	r.fail(time.Second)
	r.remove("leaver")
	require.NoError(t, formerByName.Extend(t.Context(), r.Catalog, cobalt, formerID(cobalt, r.NowMs(), "")))
	require.NoError(t, r.Catalog.IndexChanges(t.Context(), cobalt))

	counter := &rowCounter{Store: r.store}
	require.NoError(t, catalog.New(counter).Update(t.Context(), func(tx *catalog.Tx) error { return r.Forget(t.Context(), tx, cobalt, "leaver") }))
	require.Less(t, counter.rows.Load(), int64(others*edits/5))
	hash := entry.SubjectHash(cobalt, "leaver")
	for keys := (ledger.Range{From: "a", To: ledger.LastKey}); keys.From != ""; {
		page, err := r.store.Scan(t.Context(), keys)
		require.NoError(t, err)
		for _, row := range page.Entries {
			require.NotContains(t, row.Key+string(row.Value), "leaver")
			require.NotContains(t, row.Key, fmt.Sprintf("/%x/", hash[:8]))
		}
		keys.From = page.Next
	}
}
