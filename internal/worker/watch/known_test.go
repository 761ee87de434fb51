//go:build known

package watch

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
)

// rowCounter is a ledger that counts the rows which are scanned.
type rowCounter struct {
	*catalogtest.Store
	rows atomic.Int64
}

func (c *rowCounter) Scan(ctx context.Context, keys ledger.Range) (ledger.Rows, error) {
	page, err := c.Store.Scan(ctx, keys)
	c.rows.Add(int64(len(page.Entries)))
	return page, err
}

func TestKnownAServersErasureReadsEveryOtherServersHistory(t *testing.T) {
	const others, edits = 50, 10
	r := newRig(t)
	r.enrol("leaver")
	r.remove("leaver")
	for edit := range edits {
		_, err := r.tenant.Enrol(t.Context(), listOf(others, float64(edit)/100))
		require.NoError(t, err)
	}
	counter := &rowCounter{Store: r.store}
	require.NoError(t, catalog.New(counter).Update(t.Context(), func(tx *catalog.Tx) error { return r.Forget(t.Context(), tx, cobalt, "leaver") }))
	knowntest.Fails(t, "erasure-never-ends", func(t require.TestingT) { require.Less(t, counter.rows.Load(), int64(others)) })
}

// saveLongList saves a list of several parts, and calls meanwhile once the first is saved.
func (r *rig) saveLongList(list []api.Server, meanwhile func()) {
	require.Error(r.t, catalog.New(&breaking{r.store, 1}).Update(r.t.Context(), func(tx *catalog.Tx) error {
		c, err := r.newChange(r.t.Context(), tx, cobalt)
		require.NoError(r.t, err)
		for _, each := range list {
			_, err = c.put(each)
			require.NoError(r.t, err)
		}
		return c.finish()
	}))
	require.NoError(r.t, r.Catalog.Load(r.t.Context()))
	meanwhile()
	rest := &finisher{Service: r.Service}
	for range 2 {
		require.NoError(r.t, rest.tick(r.t.Context()))
	}
}

func TestKnownAMoveDuringALongListNeverReachesTheFeed(t *testing.T) {
	r, cursor := newRig(t), ""
	r.enrol("a")
	r.check("a", honest)
	require.Empty(t, r.news(&cursor, r.Service))
	r.saveLongList(listOf(3*partSize, 0), func() {
		require.Equal(t, api.Rejected, r.check("a", casper))
		for range 4 {
			r.serve(10 * time.Second)
			require.NoError(t, r.keepUp(t.Context(), cobalt))
		}
		r.check("a", honest)
	})
	told := strings.Join(r.news(&cursor, r.Service), "\n")
	knowntest.Fails(t, "long-list-hides-a-move", func(t require.TestingT) { require.Regexp(t, "outside|missed", told) })
}

func TestKnownAServerAtTheEndOfALongListIsSignedAsStopped(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("z")
	r.check("z", honest)
	moved := api.Server{Name: "z", Placement: denver, Key: r.key("z").Public().String()}
	moved.Labels = []string{"acme"}
	moved.Position.Lat += 0.0001
	r.saveLongList(append(listOf(3*partSize, 0), moved), func() { r.rounds(10, map[string]attempt{"z": honest}, 0) })
	r.rounds(1, map[string]attempt{"z": honest}, 0)
	incidents := r.stated("acme", fromMs).Incidents
	knowntest.Fails(t, "long-list-blames-servers", func(t require.TestingT) { require.Empty(t, incidents) })
}

func TestKnownAGapAcrossTheStartOfAPeriodIsDropped(t *testing.T) {
	r := newRig(t)
	secondDayMs := r.NowMs() + dayMs
	r.enrol("a")
	r.change("a", api.ServerChange{Labels: []string{"acme"}})
	r.skip(23 * time.Hour)
	r.change("a", api.ServerChange{Labels: []string{"another"}})
	r.skip(9 * time.Hour)
	r.change("a", api.ServerChange{Labels: []string{"acme"}})
	r.check("a", honest)
	r.serve(interval)
	gaps := r.stated("acme", secondDayMs).Gaps
	knowntest.Fails(t, "gap-at-start-of-period", func(t require.TestingT) { require.NotEmpty(t, gaps) })
}
