package store

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/redaction"
)

// withLargePack returns a ledger whose one pack, which is archived, has so many thousand verdicts.
func withLargePack(t *testing.T, thousands int) *indexed {
	t.Helper()
	l := &indexed{archive: newWatched()}
	s, err := Open(Options{FS: vfs.NewMem(), Dir: "/", Log: slog.New(slog.DiscardHandler), Failed: func(error) {}, Archive: l.archive})
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	l.fixture = &fixture{t: t, Store: s}
	l.commit(entry.Raise{To: version.V2}.Command(1000))
	for n := range thousands {
		proposals := make([]entry.Proposal, 1000)
		for i := range proposals {
			proposals[i] = proposal(1000, uint64(n*1000+i), []string{"ann", "bob"}[i%2])
		}
		l.commit(saves(1000, proposals...))
	}
	l.wagers = make([]wager, thousands*1000)
	l.remove("nobody", 1) // That cuts a pack.
	require.NoError(t, l.settle())
	require.Equal(t, 1, s.Snapshot().Archived)
	return l
}

func TestASweepGivesEveryVerdictOnceAndNoneThatIsErased(t *testing.T) {
	t.Parallel()
	const thousands, erasedAt = 90, 20_000
	l := withLargePack(t, thousands)
	var opened atomic.Int64
	l.archive.before = func(_, name string) {
		if name == l.Snapshot().Packs[0].Name() {
			opened.Add(1)
		}
	}
	var read uint64
	for page := (entry.Page{More: true}); page.More; {
		var err error
		page, err = l.Read(entry.Query{Tenant: "north", After: page.Next, Limit: 1000})
		require.NoError(t, err)
		l.sweeps.mu.Lock()
		for _, s := range l.sweeps.all {
			s.idle.Reset(time.Minute) // The machine may be slow.
		}
		l.sweeps.mu.Unlock()
		for _, v := range page.Saved {
			read++
			if v.Seq != read || redaction.Is(v.Body) != (read > erasedAt && read%2 == 1) {
				t.Fatalf("verdict %d is %+v", read, v)
			}
		}
		if read == erasedAt {
			l.remove("ann", thousands*1000)
			behind, err := l.Read(entry.Query{Tenant: "north", After: 7, Limit: 1000})
			require.NoError(t, err)
			require.EqualValues(t, 8, behind.Saved[0].Seq)
		}
	}
	require.EqualValues(t, thousands*1000, read)
	require.Less(t, opened.Load(), int64(10))
}
