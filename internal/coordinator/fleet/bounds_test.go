package fleet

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

func listOf(count int, shift float64) (list []api.Server) {
	for i := range count {
		list = append(list, api.Server{Name: fmt.Sprint("s", i), Placement: denver})
		list[i].Position.Lat += shift
	}
	return list
}

func TestALongListIsRefusedWholeOrSavedInSmallParts(t *testing.T) {
	r, list := newRig(t), listOf(3*partSize, 0)
	before := len(r.store.Saved)
	_, err := r.tenant.Enrol(t.Context(), append(list, api.Server{Name: "last"}))
	apitest.RequireProblem(t, err, api.CodeBadRequest, "item 750")
	require.Len(t, r.store.Saved, before)

	result, err := r.tenant.Enrol(t.Context(), list)
	require.NoError(t, err)
	assert.Equal(t, len(list), result.Added)
	for _, part := range r.store.Saved[before:] {
		assert.LessOrEqual(t, len(part.Put), partSize+2)
	}
	assert.Len(t, serversOf(r.Catalog.Snapshot(), cobalt), len(list))
	apitest.RequireProblem(t, r.tenant.Do(t.Context(), "POST", "/v1/fleet/servers", make([]struct{}, api.MaxServers+1), nil),
		api.CodeTooLarge, "50000 items")
}

func TestAReportOfManyFormerServersComesInPeriods(t *testing.T) {
	const count, moves = 4, 10
	r := newRig(t)
	r.reportRows = 3 * count
	from := instant(r.NowMs())
	for move := range moves {
		_, err := r.tenant.Enrol(t.Context(), listOf(count, float64(move)/100))
		require.NoError(t, err)
		r.fail(time.Minute)
	}
	first, err := r.report(t.Context(), cobalt, from.UnixMilli(), r.NowMs())
	require.NoError(t, err)
	assert.True(t, first.More)
	assert.LessOrEqual(t, len(first.Servers), r.reportRows)
	for skipped, want := range map[time.Duration]int{0: count * moves, 7 * time.Minute: 3 * count} {
		whole, err := r.tenant.FleetReport(t.Context(), from.Add(skipped), time.Time{}, func(time.Time) {})
		require.NoError(t, err)
		assert.Len(t, whole.Servers, want)
	}
}

func TestOneTenantsOutagesDoNotPushOutAnothers(t *testing.T) {
	r := newRig(t)
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		for i := range keptOutages + 10 {
			area := map[int]string{0: everywhere, 1: scoped(cobalt, "US-CO")}
			if _, few := area[i]; !few {
				area[i] = scoped("other", "US-CO")
			}
			pastOutages.Put(tx, fmt.Sprintf("%015d/%s", i, area[i]), outage{area[i], int64(10 * i), int64(10*i + 1)})
		}
		return nil
	}))
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		forgetOutages(tx)
		return nil
	}))
	record := outagesOf(r.Catalog.Snapshot(), cobalt, 0)
	assert.Len(t, record.all, keptOutages)
	assert.Len(t, record.in("US-CO"), 2)
}
