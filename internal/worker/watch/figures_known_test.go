//go:build known

package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/watch/state"
)

func TestKnownARejectionIsPushedOutIfFiveOthersCountedBeforeIt(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.rejectUnderOthers(1, state.MostRejections)
	r.fail(time.Second)
	require.Equal(t, api.Rejected, r.check("a", casper))
	r.fail(time.Second)
	r.rejectUnderOthers(20, state.MostRejections)
	r.fail(time.Hour)
	outsideMs := r.stated("", fromMs).StateMs[api.StateOutside]
	knowntest.Fails(t, "rejections-push-one-out", func(t require.TestingT) { require.Equal(t, 2*interval.Milliseconds(), outsideMs) })
}

func TestKnownAProlongedRejectionCountsIfAnEarlierReleaseEndedItsDay(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	require.Equal(t, api.Rejected, r.check("a", casper))
	r.fail(time.Second)
	r.change("a", api.ServerChange{IntervalSeconds: 86_400})
	// Release 0.8.0 carries this into the first day under the new rules, as 0.7.0 left it.
	require.NoError(t, r.follow(t.Context(), cobalt, func(f *fold, _ ledger.Head) error {
		f.Memories.Get(r.edited().Stamp).Proofs[0].LastsMs = state.ProofLasts * dayMs
		return r.storeUntilNow(t.Context(), f)
	}))
	r.fail(time.Hour)
	outsideMs := r.stated("", fromMs).StateMs[api.StateOutside]
	knowntest.Fails(t, "rejection-from-before-the-upgrade", func(t require.TestingT) { require.Equal(t, 2*interval.Milliseconds(), outsideMs) })
}

func TestKnownAnExportHasARejectionThatAConfirmationUnderAnotherBorderEnded(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.draw(1)
	r.fail(time.Second)
	require.Equal(t, api.Rejected, r.check("a", attempt{at: casper.at, terms: r.asked("a")}))
	r.fail(time.Second)
	r.draw(0)
	r.fail(time.Second)
	require.Equal(t, api.Confirmed, r.check("a", honest))
	r.fail(time.Second)
	r.draw(1)
	r.change("a", api.ServerChange{Labels: []string{"acme"}, Position: &api.Point{Lat: 39, Lon: -105}})
	r.fail(time.Second)
	require.Zero(t, r.stated("acme", fromMs).StateMs[api.StateOutside])
	exported := r.exported()
	knowntest.Fails(t, "export-lacks-what-is-counted", func(t require.TestingT) { require.Empty(t, exported) })
}
