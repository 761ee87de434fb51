package console

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestASearchReachesBackAcrossRestores(t *testing.T) {
	cluster, colorado := ledgertest.Start(t, 1), recordtest.NewColorado(t)
	c, n := cluster.Client(), cluster.Nodes[0]
	restore := func() {
		tape, quietly := vfs.NewMem(), func(uint64, uint64) {}
		_, err := backup.Take(t.Context(), cluster.NewClient(identity.Ledger), tape, "/backup", nil, quietly)
		require.NoError(t, err)
		n.Wipe()
		to := backup.Target{FS: n.Disk, Dir: ledgertest.Dir, Replica: entry.Replica{Name: n.Name, Addr: n.Addr}}
		_, err = backup.Restore(t.Context(), tape, "/backup", to, quietly)
		require.NoError(t, err)
		n.Start()
		cluster.AwaitReady()
	}
	saved, times := 0, map[int]string{}
	for _, count := range []int{70, 40, 3} {
		restore()
		for range count {
			saved++
			check := colorado.Check(recordtest.Denver, func(terms *challenge.Terms) {
				terms.Subject, terms.Context = strconv.Itoa(saved%10), strconv.Itoa(saved)
			})
			record.Decide(check)
			terms := check.Record.Challenge
			time.Sleep(2 * time.Millisecond)
			kept, err := c.Save(t.Context(), ledger.Proposal{
				ID: terms.ID, Tenant: terms.Tenant, Subject: terms.Subject, Epoch: ledgertest.Now(c).Epoch, ExpiresMs: terms.ExpiresMs(), Body: check.Record.Encode(),
			})
			require.NoError(t, err)
			times[saved] = time.UnixMilli(kept.TimeMs).UTC().Format(time.RFC3339Nano)
		}
		s := service{Config: Config{Ledger: c}}
		cluster.Await(func() error { // Pages are short for a while after saves have queued.
			answer, err := s.search(&web.Request{Request: httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), Tenant: "northline"})
			require.NoError(t, err)
			for i, v := range answer.(found).Verdicts {
				require.Equal(t, strconv.Itoa(saved-i), v.Context)
			}
			if got := len(answer.(found).Verdicts); got != min(saved, api.DefaultAuditLimit) {
				return fmt.Errorf("the page has %d of %d verdicts", got, saved)
			}
			return nil
		})
	}

	for query, want := range map[string]string{
		"subject=1": " 111 101 91 81 71 61 51 41 31 21 11 1", "subject=none": "", "context=11": " 11", "subject=1&context=12": "",
		"subject=0&outcome=CONFIRMED&region=US-CO&to=" + times[40]: " 30 20 10", "outcome=REJECTED": "", "region=US": "",
		"subject=0&region=us-co&to=" + times[40]: " 30 20 10",
		"from=" + times[69] + "&to=" + times[72]: " 71 70 69",
	} {
		require.Equal(t, want, contextsFound(t, c, query), query)
	}
}

func TestASearchByTimeGoesOnPastMisdatedVerdicts(t *testing.T) {
	cluster, colorado := ledgertest.Start(t, 1), recordtest.NewColorado(t)
	c := cluster.Client()
	for i, wrongBy := range []time.Duration{0, 24 * time.Hour, 0, -24 * time.Hour, 0} {
		cluster.Nodes[0].StepClock(wrongBy)
		check := colorado.Check(recordtest.Denver, func(terms *challenge.Terms) { terms.Subject, terms.Context = "alice", strconv.Itoa(i) })
		record.Decide(check)
		terms := check.Record.Challenge
		cluster.Await(func() error {
			now := c.Now()
			if off := time.Until(time.UnixMilli(now.Ms)) - wrongBy; now.Epoch == 0 || off.Abs() > time.Hour {
				return fmt.Errorf("the ledger's time is off by %v", off)
			}
			_, err := c.Save(t.Context(), ledger.Proposal{
				ID: terms.ID, Tenant: terms.Tenant, Subject: terms.Subject, Epoch: now.Epoch, ExpiresMs: now.Ms + 30_000, Body: check.Record.Encode(),
			})
			return err
		})
	}
	from, to := "from="+time.Now().UTC().Add(-time.Hour).Format(time.RFC3339), "to="+time.Now().UTC().Add(time.Hour).Format(time.RFC3339)
	for query, want := range map[string]string{
		to: " 4 3 2 0", from: " 4 2 1 0", from + "&" + to: " 4 2 0", "subject=alice&" + to: " 4 3 2 0", "region=US-CO&" + from: " 4 2 1 0",
	} {
		require.Equal(t, want, contextsFound(t, c, query), query)
	}
}

func TestARegionIsFoundInAnyCase(t *testing.T) {
	snapshot := withRegions(t, "/US-CO", "/Main", "northline/MAIN", "northline/Lake", "cobalt/Secret").Snapshot()
	for typed, want := range map[string]string{"us-co": "US-CO", "lake": "Lake", "Main": "Main", "main": "MAIN", "secret": "secret", "gone": "gone"} {
		require.Equal(t, want, regionMeant(snapshot, "northline", typed))
	}
}

func withRegions(t *testing.T, ids ...string) *catalog.Catalog {
	t.Helper()
	c := catalog.New(catalogtest.New())
	require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
		for _, id := range ids {
			catalog.Regions.Put(tx, id, catalog.Region{Versions: []catalog.RegionVersion{{}}})
		}
		return nil
	}))
	return c
}

// contextsFound pages through a search.
func contextsFound(t *testing.T, l Ledger, query string) (all string) {
	t.Helper()
	s := service{Config{Ledger: l, Catalog: withRegions(t, "/US-CO")}}
	for after := "0"; after != ""; {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?limit=2&after="+after+"&"+query, nil)
		answer, err := s.search(&web.Request{Request: request, Tenant: "northline"})
		require.NoError(t, err)
		for _, v := range answer.(found).Verdicts {
			all += " " + v.Context
		}
		after = answer.(found).Older
	}
	return all
}
