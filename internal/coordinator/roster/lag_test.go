package roster

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
	"regioncheck/internal/protocol/beat"
)

// runSlowly runs a fleet whose beats are on time, while each call takes that long to reach it.
func (r *rig) runSlowly(d, delay time.Duration, onTheWay map[*fake][]uint64) {
	for range d / tick {
		for _, f := range r.fleet {
			for f.silent = true; len(f.stream.outbox) > 0; {
				onTheWay[f] = append(onTheWay[f], (<-f.stream.outbox).(beat.Call).Round)
			}
			for len(onTheWay[f]) > 0 && time.Duration(onTheWay[f][0])+delay <= r.clock {
				f.round, onTheWay[f] = onTheWay[f][0], onTheWay[f][1:]
			}
			require.NoError(r.t, r.hear(f.Member, f.stream, r.nextBeat(f)))
		}
		r.run(tick)
	}
}

func TestACoordinatorsSlowLinkIsBlamedOnNobody(t *testing.T) {
	for delay, want := range map[time.Duration]error{1200 * time.Millisecond: nil, 2500 * time.Millisecond: nil, 4 * time.Second: ErrGracePeriod} {
		for _, called := range [][]string{{"v0"}, {"v0", "v1", "v2", "v3", "v4"}} {
			r, onTheWay := newRig(t, 20), map[*fake][]uint64{}
			before := r.lease(r.fleet[0])
			for range 3 {
				roll := r.rollCall(called...)
				r.runSlowly(gracePeriodLimit+tick, delay, onTheWay)
				require.True(t, roll.ended, delay)
				require.Equal(t, want, roll.err, delay)
				require.Equal(t, want == nil, len(roll.silent) == 0, delay)
				require.Empty(t, r.fleet[0].since(before), delay)
			}
		}
	}
}

func TestACoordinatorThatStartsOnASlowLinkWaitsForTheAnswers(t *testing.T) {
	r, onTheWay := coldRig(t, 5), map[*fake][]uint64{}
	for range 2 * time.Second / tick {
		r.runSlowly(tick, 1200*time.Millisecond, onTheWay)
		require.True(t, !r.Ready() || r.fleet[0].pickable())
	}
	require.True(t, r.Ready())
}

func TestStallsBesideASilentCoordinatorDoNotKeepOneUnready(t *testing.T) {
	r := learntRig(t, identitytest.New(t).Issue(identity.Coordinator, "c1"))
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	r.SetCoordinators([]string{silent.Addr().String()})
	stall := func(d time.Duration) bool {
		r.mu.Lock() // the ask reads the clock
		r.clock += d
		r.mu.Unlock()
		for range 4 * beat.Interval / tick {
			r.mu.Lock()
			r.clock += tick
			r.mu.Unlock()
			for _, f := range r.fleet {
				r.beat(f)
			}
			r.watch()
		}
		return r.Ready()
	}
	require.False(t, stall(time.Second), "until the other has been asked")
	require.Eventually(t, func() bool { return stall(300 * time.Millisecond) }, patience, poll)
	require.True(t, stall(time.Second), "it is not waited for again")
}
