package web

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger/entry"
)

func TestAnyNumberOfAnswersIsForgottenInBoundedSteps(t *testing.T) {
	store := catalogtest.New()
	c := catalog.New(store)
	require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
		receipts.Put(tx, "f", receipt{Topic: "other/fleet", Answer: []byte{1}})
		for n := range 3*forgetStep + 7 {
			id := fmt.Sprintf("%08x", n)
			receipts.Put(tx, id, receipt{Topic: "a/fleet", Answer: []byte{1}})
			if n%2 == 0 { // The rest are an earlier release's.
				answered.Put(tx, "a/fleet/"+id, struct{}{})
			}
		}
		return nil
	}))
	before := len(store.Saved)
	require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error { return ForgetAnswers(t.Context(), c, tx, "a", "fleet") }))
	for _, step := range store.Saved[before:] {
		require.LessOrEqual(t, len(step.Put), forgetStep+1)
	}
	require.NoError(t, receipts.Each(t.Context(), c, "", entry.LastKey, func(id string, kept *receipt) {
		require.Equal(t, id == "f", kept.Answer != nil)
	}))
}
