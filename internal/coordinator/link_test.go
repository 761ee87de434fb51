package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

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
