package watch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/worker/watch/state"
)

func TestAHostThatWithholdsReportsSoAsNeverToBeConfirmedIsScored(t *testing.T) {
	for slow, flags := range map[uint8]int{0: 0, 4: 1} {
		r := newRig(t)
		r.enrol("db")
		r.setData("db", commitment(1).String())
		for range state.FlagPoints / state.SlowPoints {
			r.serve(interval / 2)
			a := r.slot(slow)
			a.lost = []api.Discard{"", "", "", api.DiscardMissing, api.DiscardMissing, api.DiscardMissing}
			require.Equal(t, api.Inconclusive, r.check("db", a))
		}
		require.Len(t, r.flags(), flags, r.state("db"))
	}
}
