package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
)

func (f *fixture) put(key string) uint64 {
	txn := entry.Txn{Put: []entry.KV{{Key: key}}}
	return f.commit(entry.Command{Kind: entry.KindTxn, Payload: txn.Append(nil, entry.TxnID{byte(f.Applied().Index)})}).Rev
}

func TestASaveThatWasJudgedBeforeARevocationIsRefused(t *testing.T) {
	f := newFixture(t)
	judged := func(n, rev uint64) entry.Result {
		p := proposal(1000, n, "ann")
		p.CatalogRev = rev
		return f.commit(saves(1000, p)).Results[0]
	}
	before := f.put("listing/a")
	f.put("apikey/a")
	require.True(t, judged(1, before).Saved.First, "no other change holds up a save")
	revoked := f.put(entry.LastRevocationKey)
	for n := range uint64(2) {
		require.Equal(t, entry.Result{Saved: entry.Saved{ID: proposal(1000, 1, "").ID}}, judged(1, before), "it has its verdict")
		require.ErrorIs(t, judged(2+n, revoked-1).Err, entry.ErrStale)
		require.True(t, judged(2+n, revoked).Saved.First, "judged again")
		f.reopen()
	}
}

func TestASaveThatWasJudgedBeforeTheEndOfALeaseIsRefused(t *testing.T) {
	f := newFixture(t)
	judged := func(n, rev uint64) entry.Result {
		p := proposal(1000, n, "ann")
		p.CatalogRev = rev
		return f.commit(saves(1000, p)).Results[0]
	}
	f.put("listing/a")
	ended := f.put("endedlease/c2")
	txn := entry.Txn{Put: []entry.KV{{Key: entry.JudgedFromKey, Value: appendNumber([]byte{2}, ended)}}}
	f.commit(entry.Command{Kind: entry.KindTxn, Payload: txn.Append(nil, entry.TxnID{255})})
	for n := range uint64(2) {
		require.ErrorIs(t, judged(n, ended-1).Err, entry.ErrStale)
		require.True(t, judged(n, ended).Saved.First, "its judge need not have read the last change")
		f.reopen()
	}
}

func TestASaveOfAnEarlierReleaseIsApplied(t *testing.T) {
	f := newFixture(t)
	old := entry.Command{Kind: entry.KindSaveV1, TimeMs: 1000}
	for n, subject := range []string{"ann", "bob"} {
		p := proposal(1000, uint64(n), subject)
		old.Payload = p.Append(old.Payload)
		old.Payload = old.Payload[:len(old.Payload)-1]
	}
	f.commit(old)
	page, err := f.Read(entry.Query{Tenant: "north"})
	require.NoError(t, err)
	require.Len(t, page.Saved, 2)
	require.Equal(t, "bob", string(page.Saved[1].Body))
}

func TestASaveThatWasJudgedBeforeItsSubjectsErasureIsRefused(t *testing.T) {
	f := newFixture(t)
	var n uint64
	judged := func(subject string, rev uint64) error {
		n++
		p := proposal(1000, n, subject)
		p.CatalogRev = rev
		return f.commit(saves(1000, p)).Results[0].Err
	}
	erase := func(subject string, voids bool) uint64 {
		r := entry.Removal{ID: subject, Tenant: "north", Subject: entry.SubjectHash("north", subject), VoidsSaves: voids}
		kv, err := r.KV()
		require.NoError(t, err)
		txn := entry.Txn{Put: []entry.KV{kv}}
		return f.commit(entry.Command{Kind: entry.KindTxn, Payload: txn.Append(nil, entry.TxnID{subject[0]})}).Rev
	}
	f.commit(entry.Raise{To: version.V3}.Command(0))
	erased := erase("ann", true)
	erase("bob", false)
	for range 2 {
		require.ErrorIs(t, judged("ann", erased-1), entry.ErrStale)
		require.NoError(t, judged("ann", erased))
		require.NoError(t, judged("bob", erased-1), "a log of an earlier release is applied as it was")
		require.NoError(t, judged("cat", erased-1))
		f.reopen()
	}
}
