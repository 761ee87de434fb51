package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/apitest"
	"regioncheck/internal/cluster/catalog"
)

func TestAReportCountsEachEnrolmentHoweverItIsPaged(t *testing.T) {
	r := newRig(t)
	r.enrol("changed", "idle", "removed", "steady")
	r.check("steady", honest) // before the period
	r.serve(interval)
	from := instant(r.NowMs())
	for _, check := range []attempt{honest, casper, internet} {
		r.serve(interval)
		for _, name := range []string{"steady", "changed", "removed"} {
			r.check(name, check)
		}
	}
	r.serve(interval)
	delete(r.keys, "changed")
	r.enrol("changed")
	_, err := r.tenant.RemoveServers(t.Context(), []string{"removed"})
	require.NoError(t, err)
	r.fail(10 * interval)
	require.NoError(t, r.uptimeRecorder.tick(t.Context()))
	r.check("steady", honest)
	r.check("changed", honest)
	r.serve(2 * interval)

	whole, err := r.tenant.FleetReport(t.Context(), from, from.AddDate(1, 0, 0), func(time.Time) { t.Error("it needed a second call") })
	require.NoError(t, err)
	var rows []string
	for _, s := range whole.Servers {
		rows = append(rows, fmt.Sprintf("%s %v-%v: %d = %d+%d+%d, gap %d s, outage %d s",
			s.Name, s.From.Sub(from).Minutes(), s.To.Sub(from).Minutes(), s.Checks, s.Confirmed, s.Rejected, s.Inconclusive, s.LongestGapMs/1000, s.OutageMs/1000))
	}
	assert.Equal(t, []string{
		"changed 0-4: 3 = 1+1+1, gap 60 s, outage 0 s",
		"changed 4-16: 1 = 1+0+0, gap 600 s, outage 600 s",
		"idle 0-16: 0 = 0+0+0, gap 960 s, outage 600 s",
		"removed 0-4: 3 = 1+1+1, gap 60 s, outage 0 s",
		"steady 0-16: 4 = 2+1+1, gap 660 s, outage 600 s",
	}, rows)

	r.reportVerdicts = 1
	calls := 1
	paged, err := r.tenant.FleetReport(t.Context(), from, time.Time{}, func(time.Time) { calls++ })
	require.NoError(t, err)
	assert.Equal(t, 4, calls)
	assert.Equal(t, whole, paged)

	_, err = r.tenant.FleetReport(t.Context(), from, from, nil)
	apitest.RequireProblem(t, err, api.CodeBadRequest, "before to")
}

func TestAReportKeepsTheChecksBeforeAChangeThatAnEarlierReleaseDidNotDate(t *testing.T) {
	for name, change := range map[string]func(*catalog.Tx, server){
		"the region was removed": func(tx *catalog.Tx, s server) {
			id := catalog.RegionID("", s.Region)
			entry, _ := catalog.Regions.Read(tx, id)
			_, err := catalog.WithdrawRegion(tx, id, entry.Current(), time.Time{})
			require.NoError(t, err)
		},
		"the commitment was renewed": func(tx *catalog.Tx, s server) {
			s.Data, s.Began = commitment(2).String(), mark{}
			servers.Put(tx, scoped(cobalt, s.Name), s)
		},
	} {
		r := newRig(t)
		r.enrol("a")
		r.setData("a", commitment(1).String())
		fromMs := r.NowMs()
		r.check("a", ofData(1, true))
		r.serve(interval)
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			change(tx, *serversOf(tx.Snapshot(), cobalt)["a"])
			return nil
		}))
		report, err := r.report(t.Context(), cobalt, fromMs, r.NowMs())
		require.NoError(t, err)
		require.Len(t, report.Servers, 1, name)
		assert.Equal(t, 1, report.Servers[0].Confirmed, name)
	}
}
