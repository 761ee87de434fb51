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

func TestTheFifthRuleBeginsWithClusterVersion4(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := catalogtest.NewAt(version.V3)
		r := newRigOn(t, store)
		ask := r.askFrom(recordtest.Denver)
		ask.Device.Flags = []api.DeviceFlag{api.FlagRemoteControl}
		claims, _ := r.prove(ask, fibre)
		assert.Equal(t, []any{api.CurrentRule, api.DecisionConfirmed, api.DoubtDeviceFlagged}, []any{claims.Rule, claims.Decision, claims.Doubt})
		store.Finish()
		claims, _ = r.prove(ask, fibre)
		assert.Equal(t, []any{api.DiscsRule, api.DecisionNeither, api.DoubtDeviceFlagged}, []any{claims.Rule, claims.Decision, claims.Doubt})
	})
}
