package watch

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
)

func TestALongerIntervalShowsNoRejectionOfAnEarlierMachineThatHasRunOut(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	require.Equal(t, api.Rejected, r.check("a", casper))
	r.remove("a")
	r.fail(time.Hour)
	next := api.Server{Name: "a", Placement: denver, Key: r.key("another machine").Public().String()}
	next.IntervalSeconds, next.Labels = 86_400, []string{"acme"}
	_, err := r.tenant.Enrol(t.Context(), []api.Server{next})
	require.NoError(t, err)
	assert.Empty(t, r.exported())
}

func TestAnExportReadsAListOnceForAllOfItsRejectedServers(t *testing.T) {
	const rejected = 30
	for _, indexed := range []bool{false, true} {
		r, list := newRig(t), listOf(catalog.IndexStep+100, 0)
		enrol := func(lat float64, seconds int, labels ...string) {
			for i := range list {
				list[i].Position.Lat, list[i].IntervalSeconds, list[i].Labels = lat, seconds, labels
			}
			_, err := r.tenant.Enrol(t.Context(), list)
			require.NoError(t, err)
		}
		for i := range rejected {
			list[i].Key = r.key(list[i].Name).Public().String()
		}
		enrol(39, 60)
		for i := range rejected {
			require.Equal(t, api.Rejected, r.check(list[i].Name, casper))
		}
		r.fail(interval)
		enrol(39.5, 5, "acme")
		if r.fail(time.Second); indexed {
			r.change("s99", api.ServerChange{Site: "Hall 2"})
			require.NoError(t, formerByName.Extend(t.Context(), r.Catalog, cobalt, formerID(cobalt, r.NowMs(), "")))
		}
		require.NoError(t, r.Catalog.IndexChanges(t.Context(), cobalt))

		s, counter := r.coordinator(), &rowCounter{Store: r.store}
		s.Catalog = catalog.New(counter)
		_, keeps, err := s.Labelled(t.Context(), cobalt, "acme", 0)
		require.NoError(t, err)
		counter.rows.Store(0)
		for _, saved := range r.saved {
			kept, err := keeps(saved)
			require.NoError(t, err)
			require.True(t, kept)
		}
		assert.Less(t, counter.rows.Load(), int64(2*len(list)), fmt.Sprint("indexed: ", indexed))
	}
}

// longHistory fails to read the former versions from before an id, as a search through too many does.
type longHistory struct {
	*catalogtest.Store
	before string
}

func (h *longHistory) Scan(ctx context.Context, keys ledger.Range) (ledger.Rows, error) {
	if _, id, found := strings.Cut(keys.From, "formerserver/"); found && strings.Contains(id, "~") && id < h.before {
		return ledger.Rows{}, context.DeadlineExceeded
	}
	return h.Store.Scan(ctx, keys)
}

func TestTheSearchForAnErasedServerHoldsUpNoAlert(t *testing.T) {
	for _, newKey := range []bool{false, true} {
		r, cursor := newRig(t), ""
		r.enrol("a", "b")
		r.change("b", api.ServerChange{IntervalSeconds: 86_400})
		r.check("a", casper)
		r.check("b", honest)
		require.Len(t, r.news(&cursor, r.Service), 1)
		if r.serve(time.Minute); newKey {
			r.change("a", api.ServerChange{Key: r.key("next").Public().String()})
		}
		r.serve(time.Hour)
		r.remove("a")
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { return r.Forget(t.Context(), tx, cobalt, "a") }))
		r.check("b", casper)

		s := r.coordinator()
		s.Catalog = catalog.New(&longHistory{r.store, formerID(cobalt, r.NowMs()-(30*time.Minute).Milliseconds(), "")})
		require.NoError(t, s.Catalog.Load(t.Context()))
		err := s.keepUp(t.Context(), cobalt)
		news := r.news(&cursor)
		assert.Contains(t, news, "b > outside flagged")
		if !newKey {
			require.NoError(t, err)
			assert.Len(t, news, 2)
		}
	}
}
