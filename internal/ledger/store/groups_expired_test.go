package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
)

// expireFirstPack makes a pack that every window cuts alike, saves more, and lets all of that first pack expire.
func expireFirstPack(t *testing.T, archive pack.Archive, variant uint64, wide bool) *Store {
	t.Helper()
	l := &indexed{fixture: &fixture{t: t, Store: mustOpenSmall(t, vfs.NewMem(), archive)}}
	t.Cleanup(func() { l.Close() })
	if wide {
		l.opts.Window *= 100
	}
	l.commit(entry.Raise{To: version.V2}.Command(1000))
	first := crowd(l.Applied().TimeMs, 6)
	l.commit(saves(l.Applied().TimeMs, first...))
	cutAfter := func(removals ...entry.Removal) {
		for _, r := range removals {
			r.ID, r.UpTo, r.AtMs = fmt.Sprint(l.Applied().Index), 1, l.Applied().TimeMs
			kv, err := r.KV()
			require.NoError(t, err)
			require.NoError(t, l.txn(entry.Txn{Put: []entry.KV{kv}}))
		}
		for range 3 {
			l.commit(saves(l.Applied().TimeMs + 2*removalGapMs))
		}
		l.pack(t)
	}
	ofNobody := entry.Removal{Tenant: "nobody", Subject: entry.SubjectHash("nobody", "nobody")}
	cutAfter(ofNobody)
	for n := range uint64(4) {
		next := proposal(l.Applied().TimeMs, 10*variant+n, "ann")
		next.Body = make([]byte, smallWindow)
		l.commit(saves(l.Applied().TimeMs, next))
	}
	cutAfter(ofNobody)
	var expiries []entry.Removal
	for _, p := range first {
		expiries = append(expiries, entry.Removal{Tenant: p.Tenant})
	}
	cutAfter(expiries...)
	return l.Store
}

// Where a group begins depends on its packs' hashes, so several logs are tried.
func TestAnExpiredPackIsNotLostToAReplicaWithAnotherWindow(t *testing.T) {
	var lost int
	for variant := range uint64(16) {
		archive := new(packtest.Archive)
		narrow, wide := expireFirstPack(t, archive, variant, false), expireFirstPack(t, archive, variant, true)
		require.NoError(t, shrink(t.Context(), wide))
		require.NoError(t, shrink(t.Context(), narrow))
		for _, info := range wide.Snapshot().Packs {
			if pack.Lost(wide.packs.Check(t.Context(), &info)) && !wide.ReadsUntil(t.Context()).HasExpired(&info) { // as a scrub decides
				lost++
			}
			if wide.packs.Check(t.Context(), &info) == nil && wide.ReadsUntil(t.Context()).HasExpired(&info) {
				require.NoError(t, wide.packs.Use(t.Context(), &info, func(r *pack.Reader) error {
					require.True(t, wide.removals.Expired(r.Spans()...), "a pack with verdicts counts as expired")
					return nil
				}))
			}
		}
		for _, query := range []entry.Query{{Tenant: "north", Limit: 10}, {Tenant: "north", Subject: "ann", Limit: 10}} {
			page, err := wide.ReadsUntil(t.Context()).Read(query)
			require.NoError(t, err)
			require.Len(t, page.Saved, 4)
		}
	}
	require.Zero(t, lost)
}
