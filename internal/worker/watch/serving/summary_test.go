package serving

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/worker/watch/excuse"
)

func TestAFloodOfRefusalsExcusesOnlyTheServersThatWereRefused(t *testing.T) {
	const flood = 2*rowsAtOnce*slotsPerRow + 1
	r := newRig(t, 5)
	r.update(func(tx *catalog.Tx) { // There is no room for more rows.
		for i := range keptRows {
			earlier := lostSlot{slotID{fmt.Sprint("earlier", i), r.nowMs()}, region, r.nowMs(), r.nowMs(), loss{Refused: true, Counts: true}}
			lostRows.Put(tx, fmt.Sprintf("%s/%015d", cobalt, i), lostRow{Slots: []lostSlot{earlier}})
		}
	})
	r.one.refusal = errFull
	for i := range flood {
		_, err := r.one.ask(&Server{r.web.Server, cobalt, fmt.Sprint(i), 0})
		require.Error(t, err)
	}
	r.pass(time.Second)
	require.Empty(t, r.excuses(excuse.Refusing, ""))
	require.Len(t, r.all(), keptRows+flood)

	require.NotZero(t, summaries.Count(r.one.Catalog.Snapshot(), ""))
	r.dateMs += summaryKeptMs
	r.pass(TickEvery)
	require.Zero(t, summaries.Count(r.one.Catalog.Snapshot(), ""))
}

func TestASummaryClosesOnlyItsShortestGaps(t *testing.T) {
	all := []period{{0, 10}, {2, 3}, {11, 12}, {100, 110}, {115, 120}, {200, 210}, {300, 310}, {312, 320}, {900, 910}}
	slices.Reverse(all)
	require.Equal(t, []period{{0, 12}, {100, 210}, {300, 320}, {900, 910}}, coarsened(all))
}
