package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/worker/watch/state"
)

// rejectUnderOthers has "a" REJECTED under borders of the host's own, and puts the operator's back. No time passes.
func (r *rig) rejectUnderOthers(first, count int) {
	for wider := range count {
		r.draw(first + wider)
		require.Equal(r.t, api.Rejected, r.check("a", attempt{at: casper.at, terms: r.asked("a")}))
	}
	r.draw(0)
}

func TestLaterRejectionsUnderOtherBordersDoNotShortenOne(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.change("a", api.ServerChange{IntervalSeconds: 600})
	require.Equal(t, api.Rejected, r.check("a", casper))
	r.fail(time.Second)
	r.rejectUnderOthers(1, 2*state.MostRejections)
	r.fail(time.Second)
	require.Equal(t, api.Rejected, r.check("a", casper))
	r.fail(time.Second)
	r.rejectUnderOthers(20, 2*state.MostRejections)
	r.fail(time.Hour)
	assert.Equal(t, (20*time.Minute + 2*time.Second).Milliseconds(), r.stated("", fromMs).StateMs[api.StateOutside])
	assert.LessOrEqual(t, len(r.storedMemories()[r.edited().Stamp].Proofs), 2*state.MostRejections)
}
