package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"regioncheck/internal/ledger"
)

func TestAnEditOfAServerIsAChangeOfTermsAndAnEnrolmentIsNot(t *testing.T) {
	rows := btree.NewMap[string, row](0)
	rows.Set("a/known", row{})
	s := &Snapshot{tables: map[string]table{ServerKind: {rows: rows}}}
	require.True(t, s.termsChangeWith(ledger.Changes{Put: []ledger.Entry{{Key: "server/a/known"}}}))
	require.True(t, s.termsChangeWith(ledger.Changes{Deleted: []string{"server/a/known"}}))
	require.False(t, s.termsChangeWith(ledger.Changes{Put: []ledger.Entry{{Key: "server/a/new"}}}))
}
