package catalog_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger/entry"
)

func TestCoordinatorsKnowOfEveryErasureOfABusyDay(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes over 100,000 entries")
	}
	const last = 100_001
	c := catalog.New(catalogtest.New())
	erase := func(from, to int) {
		require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
			for i := from; i <= to; i++ {
				catalog.NoteErasure(tx, &entry.Removal{Tenant: "north", Subject: entry.SubjectHash("north", strconv.Itoa(i)), UpTo: 7})
			}
			return nil
		}))
	}
	erase(1, last-1)
	erase(last, last)
	require.EqualValues(t, 7, c.Snapshot().RecentlyErased("north", strconv.Itoa(last), 0).UpTo)
}
