package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestTheNetworkAndEveryDoubtAreSignedFromClusterVersion4(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := catalogtest.NewAt(version.V3)
		r := newRigOn(t, store)
		ask := r.askFrom(recordtest.Denver)
		ask.NearKm, ask.Device.Flags = new(100.0), []api.DeviceFlag{api.FlagMocked}
		claims, _ := r.prove(ask, home)
		assert.Empty(t, claims.Doubts, "release 0.7.0 must sign the same token")
		ask.Network = api.NetworkCable
		assert.Equal(t, api.CodeConflict, r.refusal(ask))

		store.Finish()
		claims, _ = r.prove(ask, home)
		assert.Equal(t, api.NetworkCable, claims.Network)
		assert.Equal(t, []api.Doubt{api.DoubtTooFar, api.DoubtDeviceFlagged}, claims.Doubts)
		assert.Regexp(t, `^Timing puts the key only within \d+ km of the region, and the limit is 100\. The device's own platform has flagged it\.$`, claims.Why())
	})
}

func TestAPatientAskCallsEveryVerifierAndGivesEachItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := catalogtest.NewAt(version.V3)
		r := newRigOn(t, store)
		ask := r.askFrom(recordtest.Denver)
		ask.PatienceMs = 1999
		claims, _ := r.prove(ask, home)
		assert.Zero(t, claims.PatienceMs, "a verifier of release 0.7.0 would refuse its pass")
		ask.MaxTCPGapMs = new(8)
		assert.Equal(t, api.CodeConflict, r.refusal(ask), "a limit is never left out")

		store.Finish()
		r.wait(time.Second)
		issued, err := r.Issue(t.Context(), northline, ask)
		require.NoError(t, err)
		assert.Equal(t, 1900, issued.PatienceMs)
		for _, target := range issued.Verifiers {
			assert.False(t, target.Spare || target.Probes > 0, target.ID)
			assert.InDelta(t, 22_000, target.NeededMicros, 4000, target.ID)
		}
		claims, _ = r.proveIssued(issued, home)
		assert.Equal(t, []any{1900, 8, api.DoubtTCPGap}, []any{claims.PatienceMs, claims.MaxTCPGapMs, claims.Doubt})
		assert.EqualValues(t, api.NeverFresh, claims.Expires)
	})
}
