package watch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
)

// causeAfter has a new server with data answer twenty slots, of which none is CONFIRMED, and returns the cause of its state.
func causeAfter(t *testing.T, change func(*attempt), report func(i int, r *wire.Report)) api.Cause {
	t.Helper()
	r := newRig(t)
	r.enrol("db")
	r.setData("db", commitment(1).String())
	for range 20 {
		a := r.slot(0)
		a.lie, a.lost = report, make([]api.Discard, len(r.colorado.Verifiers))
		change(&a)
		r.enterSlot()
		require.Equal(t, api.Inconclusive, r.check("db", a))
	}
	status, err := r.status(t.Context(), cobalt)
	require.NoError(t, err)
	return status.Servers[0].Cause
}

// answering has every verifier count so many slow answers, against a limit that leaves so much to spare.
func answering(slow uint8, toSpare time.Duration) func(int, *wire.Report) {
	return func(_ int, r *wire.Report) { r.Data, r.Limit, r.Slow = true, r.RTT+toSpare, slow }
}

func submittingThree(a *attempt) {
	a.lost = append(make([]api.Discard, 3), slices.Repeat([]api.Discard{api.DiscardMissing}, len(a.lost)-3)...)
}

func TestAHostThatKeepsItsSlotsFromBeingConfirmedIsFlaggedForMovedData(t *testing.T) {
	assert.Equal(t, api.CauseSlowAnswers, causeAfter(t, submittingThree, answering(4, time.Millisecond)))
	assert.NotEqual(t, api.CauseSlowAnswers, causeAfter(t, submittingThree, answering(0, time.Millisecond)))
	assert.NotEqual(t, api.CauseSlowAnswers, causeAfter(t, submittingThree, answering(31, 100*time.Microsecond)), "no verifier is an anchor")
}

func TestALiarThatMakesItselfTheOnlyAnchorFlagsNobody(t *testing.T) {
	cause := causeAfter(t, func(*attempt) {}, func(i int, r *wire.Report) {
		answering(31, 100*time.Microsecond)(i, r)
		if i == 1 {
			r.RTT, r.Limit = 10*time.Microsecond, time.Millisecond
		}
	})
	assert.NotEqual(t, api.CauseSlowAnswers, cause)
}

// The server is on a slow line, which the liar leaves out of its round trip. So its report still fits the site.
func TestALiarThatIsTheOnlyAnchorAndDisputesNothingFlagsNobody(t *testing.T) {
	cause := causeAfter(t, func(*attempt) {}, func(i int, r *wire.Report) {
		answering(31, time.Millisecond)(i, r)
		if i != 1 {
			r.RTT += 5 * time.Millisecond
		}
	})
	assert.NotEqual(t, api.CauseSlowAnswers, cause)
}
