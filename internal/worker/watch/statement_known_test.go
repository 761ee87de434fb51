//go:build known

package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

func TestKnownANewNameCostsAReadOfEveryRemovedServerWithEvidence(t *testing.T) {
	const removed = 40
	r := newRig(t)
	r.enrol("stays")
	for i := range removed {
		name := fmt.Sprint("gone", i)
		r.enrol(name)
		require.Equal(t, api.Rejected, r.check(name, casper))
		r.remove(name)
		r.fail(time.Second)
	}
	r.serve(time.Hour)
	r.change("stays", api.ServerChange{Site: "Hall 2"})
	require.NoError(t, r.storeNow(t.Context(), cobalt))
	rowsRead := func() int64 {
		s, counter := r.coordinator(), &rowCounter{Store: r.store}
		s.Catalog = catalog.New(counter)
		_, err := s.status(t.Context(), cobalt)
		require.NoError(t, err)
		return counter.rows.Load()
	}
	before := rowsRead()
	r.enrol("new")
	more := rowsRead() - before
	knowntest.Fails(t, "fleet-work-grows", func(t require.TestingT) { require.Less(t, more, int64(removed)) })
}

func TestKnownPastDaysAndEnrolmentsOutliveTheirVerdicts(t *testing.T) {
	r := newRig(t)
	firstDay := r.NowMs()
	r.enrol("a")
	r.rounds(1, map[string]attempt{"a": honest}, 0)
	r.serve(interval)
	r.remove("a")
	require.NoError(t, r.storeNow(t.Context(), cobalt))
	r.fail(3 * 365 * 24 * time.Hour)
	r.expired = uint64(len(r.saved))
	require.NoError(t, r.storeNow(t.Context(), cobalt))
	_, dayKept, err := days.Get(t.Context(), r.Catalog, calendarOf(r.Catalog.Snapshot().Timeline()).pageAt(firstDay).id(cobalt))
	require.NoError(t, err)
	versions := 0
	require.NoError(t, r.eachFormer(t.Context(), cobalt, 0, func(string, *server) { versions++ }))
	knowntest.Fails(t, "fleet-work-grows", func(t require.TestingT) { require.False(t, dayKept) })
	knowntest.Fails(t, "fleet-work-grows", func(t require.TestingT) { require.Zero(t, versions) })
}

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
