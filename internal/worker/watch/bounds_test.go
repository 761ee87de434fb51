package watch

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/apitest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
)

func listOf(count int, shift float64) (list []api.Server) {
	for i := range count {
		list = append(list, api.Server{Name: fmt.Sprint("s", i), Placement: denver})
		list[i].Position.Lat += shift
	}
	return list
}

func TestALongListIsRefusedWholeOrSavedInSmallParts(t *testing.T) {
	r, list := newRig(t), listOf(6*partSize, 0)
	before := len(r.store.Saved)
	_, err := r.tenant.Enrol(t.Context(), append(list, api.Server{Name: "last"}))
	apitest.RequireProblem(t, err, api.CodeBadRequest, "item 750")
	require.Len(t, r.store.Saved, before)

	result, err := r.tenant.Enrol(t.Context(), list)
	require.NoError(t, err)
	assert.Equal(t, len(list), result.Added)
	for _, part := range r.store.Saved[before:] {
		assert.LessOrEqual(t, len(part.Put), 2*partSize+3)
		assert.Less(t, len(part.If), 10)
	}
	assert.Len(t, serversOf(r.Catalog.Snapshot(), cobalt), len(list))
	apitest.RequireProblem(t, r.tenant.Do(t.Context(), "POST", "/v1/fleet/servers", make([]struct{}, api.MaxListedServers+1), nil),
		api.CodeTooLarge, "100000 items")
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

// breaking is a ledger that takes only so many more changes.
type breaking struct {
	*catalogtest.Store
	left int
}

func (b *breaking) Txn(ctx context.Context, txn ledger.Txn) (uint64, error) {
	if b.left--; b.left < 0 {
		return 0, errors.New("the coordinator has crashed")
	}
	return b.Store.Txn(ctx, txn)
}

func TestAListThatIsCutShortIsAppliedWholeOrNotAtAll(t *testing.T) {
	const count = 2*partSize + 1
	for saved := range 4 {
		r := newRig(t)
		fromMs := r.NowMs()
		_, err := r.tenant.Enrol(t.Context(), listOf(count, 0))
		require.NoError(t, err)
		r.fail(time.Minute)
		crashing := catalog.New(&breaking{r.store, saved})
		require.Error(t, crashing.Update(t.Context(), func(tx *catalog.Tx) error {
			c, err := r.newChange(t.Context(), tx, cobalt)
			require.NoError(t, err)
			for _, each := range listOf(count, 0)[1:] {
				each.Site = "Boulder"
				_, err = c.put(each)
				require.NoError(t, err)
			}
			c.set("s0", nil)
			return c.finish()
		}))
		want := map[string]int{"Denver": count}
		if saved > 0 {
			want = map[string]int{"Boulder": count - 1}
			status, err := r.status(t.Context(), cobalt)
			require.NoError(t, err)
			shown := map[string]int{}
			for _, s := range status.Servers {
				shown[s.Site]++
			}
			require.Equal(t, want, shown, "nobody reads half of it")
			_, err = r.tenant.ChangeServer(t.Context(), "s1", api.ServerChange{Site: "Golden"})
			apitest.RequireProblem(t, err, api.CodeUnavailable, "being saved")
		}
		other := &finisher{Service: r.Service}
		require.NoError(t, errors.Join(other.tick(t.Context()), other.tick(t.Context())))
		sites := map[string]int{}
		for _, s := range serversOf(r.Catalog.Snapshot(), cobalt) {
			sites[s.Site]++
		}
		require.Equal(t, want, sites)
		r.fail(time.Minute)
		assert.Len(t, r.stated("", fromMs).Servers, count+want["Boulder"], "each has one row before it, and one after")
	}
}
