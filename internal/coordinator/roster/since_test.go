package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/beat"
)

// requireAge requires that the roster never tells less than the true age, nor a beat's interval more.
func requireAge(r *rig, f *fake, l Lease) {
	r.t.Helper()
	most, known := f.Since(l.Run, l.Clock)
	require.True(r.t, known)
	age := r.clock - f.born - l.Clock
	require.GreaterOrEqual(r.t, most, age)
	require.LessOrEqual(r.t, most, age+beat.Interval)
}

func TestLateBeatsDoNotMakeAPassSeemYoung(t *testing.T) {
	r := newRig(t, 1)
	f := r.fleet[0]
	lease := r.lease(f)
	f.silent = true

	// Each beat is 20 ms later than the one before, so none is ever overdue.
	type flight struct {
		beat.Beat
		lands time.Duration
	}
	var flying []flight
	for delay := time.Duration(0); delay < 8*time.Second; delay += 20 * time.Millisecond {
		flying = append(flying, flight{r.nextBeat(f), r.clock + delay})
		for ; len(flying) > 0 && flying[0].lands <= r.clock; flying = flying[1:] {
			require.NoError(t, r.hear(f.Member, f.stream, flying[0].Beat))
		}
		r.run(beat.Interval)
		require.NotEqual(t, Down, f.since(lease))
		requireAge(r, f, lease)
	}
}

func TestAPassAgesUntilItsVerifierRestarts(t *testing.T) {
	r := newRig(t, 5)
	f := r.fleet[0]
	lease := r.lease(f)
	r.kill(f)
	r.run(time.Minute)
	requireAge(r, f, lease)

	r.start(f)
	r.beat(f)
	next := r.lease(f)
	_, known := f.Since(next.Run, next.Clock)
	assert.False(t, known, "its first beat may have been any time on its way")

	r.run(time.Second)
	requireAge(r, f, next)
	_, known = f.Since(lease.Run, lease.Clock)
	assert.False(t, known)
}

func TestAVerifiersClockIsTimedAgainAsItDrifts(t *testing.T) {
	for _, drift := range []time.Duration{-time.Millisecond, time.Millisecond} { // in each second
		r := newRig(t, 1)
		f := r.fleet[0]
		lease := r.lease(f)
		for range 600 {
			f.born -= drift
			r.run(time.Second)
		}
		most, _ := f.Since(lease.Run, lease.Clock)
		assert.InDelta(t, r.clock-f.born-lease.Clock, most, float64(2*beat.Interval))
	}
}

func TestABeatMendsAnAgeThatTheRostersOwnClockMissed(t *testing.T) {
	r := newRig(t, 1)
	f := r.fleet[0]
	lease := r.lease(f)
	f.born -= time.Minute
	r.beat(f)
	requireAge(r, f, lease)
}
