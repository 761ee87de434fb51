package reach

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/sleep"
)

// silentFor is a ping that is answered only after some time.
func silentFor(length time.Duration) func(context.Context) error {
	until := time.Now().Add(length)
	return func(ctx context.Context) error { return sleep.Until(ctx, until) }
}

func TestACutOfUDPThatNoTestWouldNoticeIsALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began := New(Config{}), time.Now()
		cut := awaitAnswer(t.Context(), silentFor(2*time.Second))
		require.NotNil(t, cut)
		m.Verifier("a").finishAttending(attendance{cut: cut})
		assert.Zero(t, m.LostUDP([]string{"a", "b"}, time.Second), "one verifier alone")
		m.Verifier("b").finishAttending(attendance{cut: cut})
		assert.Equal(t, time.Since(began)+attendEvery, m.LostUDP([]string{"a", "b"}, time.Second))

		assert.Nil(t, awaitAnswer(t.Context(), silentFor(2*pingAgain+300*time.Millisecond)), "two pings are lost on a long route")
		assert.Nil(t, awaitAnswer(t.Context(), silentFor(time.Minute)), "the other coordinators have a say in a long silence")
	})
}

func TestAVerifierIsAttendedOnlyDuringASlot(t *testing.T) {
	m, now := New(Config{}), time.Now()
	v := m.Verifier("a")
	pings := func(length time.Duration) (count int) {
		for range length / tick {
			now = now.Add(tick)
			v.answered = now
			if a, due := v.beginAttending(now); due {
				v.finishAttending(a)
				count++
			}
		}
		return count
	}
	assert.Zero(t, pings(time.Minute))
	m.Attend("a")
	assert.InDelta(t, int(attendFor/attendEvery), pings(time.Minute), 1)
}
