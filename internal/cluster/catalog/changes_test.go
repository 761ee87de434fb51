package catalog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
)

func putKey(tx *catalog.Tx, tenant string, n int) {
	catalog.APIKeys.Put(tx, catalog.HashSecret(fmt.Sprint(tenant, n)), catalog.APIKey{Tenant: tenant, Label: fmt.Sprint(n)})
}

func changesOf(t *testing.T, c *catalog.Catalog, tenant string) (all []api.Change) {
	t.Helper()
	for page := (&api.ChangePage{More: true}); page.More; all = append(all, page.Changes...) {
		var err error
		page, err = c.Changes(t.Context(), tenant, page.Next)
		require.NoError(t, err)
	}
	for i, change := range all {
		require.EqualValues(t, i+1, change.Seq)
		require.Equal(t, tenant, change.Tenant)
	}
	return all
}

func TestEachPartIsSavedWithItsChanges(t *testing.T) {
	store := catalogtest.New()
	c := catalog.New(store)
	require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
		for n := range 1001 {
			putKey(tx, "north", n)
			if n%400 == 0 {
				putKey(tx, "north2", n)
				putKey(tx, "", n)
				tx.Cut()
			}
		}
		return nil
	}))
	assert.Len(t, changesOf(t, c, "north"), 1001)
	assert.Len(t, changesOf(t, c, "north2"), 3)
	assert.Empty(t, changesOf(t, c, ""), "the operator's keys are no tenant's business")
	count := func(txn ledger.Txn, prefix string) int {
		return len(slices.DeleteFunc(slices.Clone(txn.Put), func(kv ledger.KV) bool { return !strings.HasPrefix(kv.Key, prefix) }))
	}
	for i, want := range []int{1, 400, 400, 200} {
		assert.Equal(t, []int{want, 1}, []int{count(store.Saved[i], "change/north/"), count(store.Saved[i], "changecount/north/")})
	}
}

func TestChangesThatRaceAreBothKeptAndARepeatIsNone(t *testing.T) {
	store := catalogtest.New()
	one, other := catalog.New(store), catalog.New(store)
	change := func(c *catalog.Catalog, n int, meanwhile func()) {
		require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
			tx.By(api.Actor{APIKey: fmt.Sprint(n)})
			putKey(tx, "north", n)
			meanwhile()
			return nil
		}))
	}
	change(one, 1, func() { change(other, 2, func() {}) })
	all := changesOf(t, one, "north")
	require.Len(t, all, 2)
	assert.Equal(t, []string{"2", "1"}, []string{all[0].By.APIKey, all[1].By.APIKey})
}
