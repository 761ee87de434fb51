package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/identity"
)

func TestAVerifierIsToldOfALossThatWasSeen(t *testing.T) {
	r := newRig(t, 5)
	r.run(time.Minute)
	before := r.lease(r.fleet[0])
	r.run(200 * ms)
	for _, f := range r.fleet[:2] {
		f.born += 30 * ms
	}
	r.run(time.Second)
	require.Greater(t, r.fleet[0].voided, before.Clock)
	require.Greater(t, r.fleet[1].voided, before.Clock)
	require.Zero(t, r.fleet[2].voided)
	require.Equal(t, api.DiscardClockJumped, r.fleet[0].since(before))
	require.False(t, r.fleet[0].LossInDispute(before.Clock))

	r.kill(r.fleet[0])
	r.start(r.fleet[0])
	r.fleet[0].voided = 0
	r.run(5 * time.Second)
	require.Zero(t, r.fleet[0].voided, "a new run has a new clock")
}

func TestNoVerifierIsToldOfALossBeforeAllCanReadThat(t *testing.T) {
	r := newRig(t, 5)
	r.cfg.Identity = new(identity.Identity)
	r.cfg.Identity.Version.Hear(version.V4)
	r.run(time.Minute)
	r.fleet[0].born += 30 * ms
	r.run(time.Second)
	require.NotZero(t, r.fleet[0].sightings.settledUntil)
	require.Zero(t, r.fleet[0].voided)
}

func TestACoordinatorWhoseClockTurnsFastVoidsNothingForGood(t *testing.T) {
	for _, fast := range []float64{0.003, 0.01, 0.07} {
		w := newWorld(t, 5, 0)
		w.calling = true
		honest := w.machines[0]
		honest.path = 0
		w.blameNobody(time.Minute)
		lease := w.lease(honest.fake)
		w.blameNobody(time.Second)

		w.fast = fast
		blamed := func() bool { return honest.since(lease) != "" && !honest.LossInDispute(lease.Clock) }
		require.Equal(t, 5*time.Minute, w.until(5*time.Minute, blamed), fast)
		require.True(t, w.inDoubt())
		for _, m := range w.machines {
			require.Zero(t, m.voided)
		}
	}
}
