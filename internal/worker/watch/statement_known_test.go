//go:build known

package watch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

func TestKnownAStatementReadsEveryErasure(t *testing.T) {
	const others = 100
	r := newRig(t)
	for i := range others {
		erasure, err := (&ledger.Removal{ID: fmt.Sprint(i), Tenant: cobalt, Subject: entry.SubjectHash(cobalt, fmt.Sprint("person", i))}).KV()
		require.NoError(t, err)
		_, err = r.store.Txn(t.Context(), ledger.Txn{Put: []ledger.KV{erasure}})
		require.NoError(t, err)
	}
	fromMs := r.NowMs()
	r.enrol("a")
	r.rounds(1, map[string]attempt{"a": honest}, 0)
	s, counter := r.coordinator(), &rowCounter{Store: r.store}
	s.Catalog = catalog.New(counter)
	_, err := s.statement(t.Context(), cobalt, "", fromMs, r.NowMs())
	require.NoError(t, err)
	knowntest.Fails(t, "fleet-work-grows", func(t require.TestingT) { require.Less(t, counter.rows.Load(), int64(others)) })
}
