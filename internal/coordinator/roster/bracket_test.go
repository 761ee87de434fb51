package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

// afterLoss lets a verifier's clock lose so much during a check whose roll call takes trip, and returns what is held against it.
func afterLoss(t *testing.T, loss, trip time.Duration, byDatagram bool) api.Discard {
	t.Helper()
	r := newUDPRig(t)
	if !byDatagram {
		r.setSender(nil)
	}
	f := r.fleet[0]
	lease := r.lease(f)
	r.clock += 100 * ms
	f.born += loss
	news := r.call(v0)
	r.clock += trip / 2
	answer := r.nextBeat(f)
	r.clock += trip / 2
	if byDatagram {
		call := r.lastCall(f)
		call.Clock = answer.Clock
		r.reply(f.status.PassKey, call)
	} else {
		require.NoError(t, r.hear(f.Member, f.stream, answer))
	}
	require.NotNil(t, news())
	held := f.since(lease)

	r.clock = r.clock.Truncate(tick) + tick
	r.run(5 * time.Second)
	require.Empty(t, f.since(r.lease(f)), "one loss does not set it aside")
	return held
}

func TestALossThatTheRollCallShowsVoidsTheReport(t *testing.T) {
	for _, byDatagram := range []bool{true, false} {
		for _, loss := range []time.Duration{2 * ms, 7 * ms, 30 * ms} {
			require.Equal(t, api.DiscardClockJumped, afterLoss(t, loss, ms, byDatagram), loss)
		}
		for _, trip := range []time.Duration{0, ms, 100 * ms} {
			require.Empty(t, afterLoss(t, 0, trip, byDatagram), trip)
		}
	}
}

func TestAnOvertakenAnswerShowsNoLoss(t *testing.T) {
	var b bracket
	require.False(t, b.hear(time.Minute, 2*time.Second, ms, ms))
	require.False(t, b.hear(time.Minute+ms, time.Second, 3*ms, ms), "the coordinator's clocks stood still between the two")
}

func TestWaitingToSubmitHidesNoLoss(t *testing.T) {
	for wait := range 8 {
		r := newRig(t, 5)
		r.run(time.Minute + time.Duration(wait)*500*ms)
		lease := r.lease(r.fleet[0])
		r.fleet[0].born += 3 * ms
		r.run(10 * time.Second)
		require.Equal(t, api.DiscardClockJumped, r.fleet[0].since(lease), wait)
	}
}
