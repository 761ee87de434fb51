//go:build known

package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownALossWithinTheCoordinatorsRoundTripCounts(t *testing.T) {
	held := afterLoss(t, 7*ms, 40*ms, true)
	knowntest.Fails(t, "loss-within-a-round-trip", func(t require.TestingT) { require.NotEmpty(t, held) })
}

func TestKnownClocksThatAreSlowWithTheCoordinatorsAreNotFound(t *testing.T) {
	w := newWorld(t, 5, 2*ms)
	w.fast = -0.07
	for _, m := range w.machines[:4] {
		m.slow = 0.07
	}
	w.blameNobody(2 * time.Minute)
	knowntest.Fails(t, "loss-within-a-round-trip", func(t require.TestingT) { require.False(t, w.countsASlowClock()) })
}

// The replicas' time is right, and a date that NoLater refuses gives every check retry-later.
func TestKnownAMinorityOfWrongClocksSetsTheDateWhileTheOthersAreDown(t *testing.T) {
	refusal := func(r *rig, behind, down int) error {
		for _, f := range r.fleet[:behind] {
			f.wrong = -time.Hour
		}
		for _, f := range r.fleet[len(r.fleet)-down:] {
			f.silent = true
		}
		r.run(5 * time.Second)
		_, err := r.NoLater((today + r.clock).Milliseconds())
		return err
	}
	require.NoError(t, refusal(newRig(t, 5), 2, 2), "those that are down were heard before")
	require.NoError(t, refusal(newRig(t, 7), 3, 3), "one that is up has the right time")
	for _, err := range []error{refusal(coldRig(t, 5), 2, 2), refusal(newRig(t, 7), 3, 4)} {
		knowntest.Fails(t, "minority-sets-the-date", func(t require.TestingT) { require.NoError(t, err) })
	}
}

func TestKnownReplicasWhoseClocksAllStoodStillAreBelievedForAMinute(t *testing.T) {
	r := newRig(t, 5)
	stoodAt := (today + r.clock).Milliseconds()
	r.run(50 * time.Second)
	early := r.NoEarlier(stoodAt)
	r.run(20 * time.Second)
	require.Error(t, r.NoEarlier(stoodAt))
	knowntest.Fails(t, "suspended-replicas-lengthen-challenges", func(t require.TestingT) { require.Error(t, early) })
}
