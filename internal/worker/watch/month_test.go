package watch

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/worker/watch/wording"
)

const (
	monthServers = 9000
	// verdictEveryMs gives each server a check every 270 s, which is an agent's mean on the default interval.
	verdictEveryMs = 30
)

// longLog makes up a tenant's verdicts as they are read, from one of each outcome for each server.
type longLog struct {
	*rig
	fromMs int64
	// verdicts has each server's CONFIRMED, INCONCLUSIVE and REJECTED.
	verdicts [monthServers][]ledger.Saved
	read     int
}

func (l *longLog) Head(context.Context, string) (ledger.Head, error) {
	return ledger.Head{Seq: uint64((l.NowMs() - l.fromMs) / verdictEveryMs), TimeMs: l.NowMs()}, nil
}

// Read has a fifth of the servers on slow links, a tenth confirmed now and then, and 50 moved for a part of each day.
func (l *longLog) Read(ctx context.Context, q ledger.Query) (page ledger.Page, _ error) {
	head, _ := l.Head(ctx, cobalt)
	for page.Next = q.After; page.Next < head.Seq && len(page.Saved) < 1000 && (q.Limit == 0 || len(page.Saved) < q.Limit); {
		page.Next++
		server, luck, kind := page.Next%monthServers, page.Next*0x9e3779b97f4a7c15>>40, 0
		if server < 50 && page.Next/monthServers%320 < 100 {
			kind = 2
		} else if server%5 == 1 || server%10 == 2 && luck%2 == 0 || luck%100 == 0 {
			kind = 1
		}
		saved := l.verdicts[server][kind]
		saved.Seq, saved.TimeMs = page.Next, l.fromMs+int64(page.Next)*verdictEveryMs
		saved.ID[len(saved.ID)-1] = byte(luck)
		page.Saved = append(page.Saved, saved)
	}
	l.read, page.More = l.read+len(page.Saved), page.Next < head.Seq
	return page, nil
}

// BenchmarkMonth follows 86 million verdicts of 9,000 servers, which takes 20 minutes, and prints what a new coordinator
// needs after 3 days and after 30. The days are kept by three real replicas.
func BenchmarkMonth(b *testing.B) {
	r, names := newRig(b), make([]string, monthServers)
	for i := range names {
		names[i] = fmt.Sprint("server-", i)
	}
	r.enrol(names...)
	log := &longLog{rig: r, fromMs: r.NowMs()}
	for i, name := range names {
		for _, a := range []attempt{honest, internet, casper} {
			r.check(name, a)
		}
		log.verdicts[i] = r.saved[3*i:]
	}
	replicas := ledgertest.Start(b, 3).Client()
	start := func() *Service {
		s := New(Config{Ledger: log, Catalog: catalog.New(replicas), Checks: r, Keys: r.ring, Log: slog.New(slog.DiscardHandler)})
		return s
	}
	s := start()
	require.NoError(b, s.Catalog.Update(b.Context(), func(tx *catalog.Tx) error {
		for _, v := range r.colorado.Verifiers {
			catalog.PutListing(tx, v.Listing, time.Time{})
		}
		for id, enrolled := range servers.All(r.Catalog.Snapshot(), "") {
			each := *enrolled
			each.IntervalSeconds, each.Labels = int(api.DefaultInterval.Seconds()), []string{"customer-" + each.Name[len(each.Name)-1:]}
			servers.Put(tx, id, each)
		}
		watchers.Put(tx, cobalt, struct{}{})
		return nil
	}))
	began := time.Now()
	for day := int64(1); day <= 30; day++ {
		// The day ends, and then as many verdicts come as a new coordinator may have to read.
		r.nowMs.Store(log.fromMs + day*dayMs)
		require.NoError(b, s.storeNow(b.Context(), cobalt))
		if day != 3 && day != 30 {
			continue
		}
		r.fail(storeAfterEach * monthServers * verdictEveryMs * time.Millisecond)
		fmt.Printf("after %d days: %d verdicts followed in %v\n", day, log.read, time.Since(began).Round(time.Second))
		timeNewCoordinator(b, start, log, day)
	}
}

func timeNewCoordinator(b *testing.B, start func() *Service, log *longLog, day int64) {
	b.Helper()
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / 1e6
	}
	before, read, began := heap(), log.read, time.Now()
	s := start()
	_, err := s.status(b.Context(), cobalt)
	require.NoError(b, err)
	took := time.Since(began)
	stored, _, err := days.Get(b.Context(), s.Catalog, page{dayMs: log.fromMs + dayMs}.id(cobalt))
	require.NoError(b, err)
	fmt.Printf("  first status after %v and %d verdicts; it holds %.0f MB; a day takes %d kB packed\n", took, log.read-read, heap()-before, len(stored.Zstd)/1000)
	for _, label := range []string{"", "", "", "customer-7"} {
		began = time.Now()
		statement, err := s.statement(b.Context(), cobalt, label, log.fromMs, log.fromMs+day*dayMs)
		require.NoError(b, err)
		text := wording.Text(statement)
		token, err := verdict.Statement(statement, s.Keys)
		require.NoError(b, err)
		took, checks := time.Since(began), 0
		for _, row := range statement.Servers {
			checks += row.Checks
		}
		require.True(b, label != "" || checks == int(day*dayMs/verdictEveryMs)-1, "it has %d checks", checks)
		fmt.Printf("  statement of %d servers, %d checks and %d incidents: %v, %d kB of text and %d of token\n",
			len(statement.Servers), checks, len(statement.Incidents), took, len(text)/1000, len(token)/1000)
	}
	log.read = read
}
