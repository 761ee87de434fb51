package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestTheSeventhRuleBeginsWithClusterVersion5(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := catalogtest.NewAt(version.V4)
		r := newRigOn(t, store)
		var previous string
		north := func(km float64) *api.Claims {
			ask := r.askFrom(geo.Point{Lat: recordtest.Denver.Lat + km/111, Lon: recordtest.Denver.Lon})
			ask.Previous = previous
			claims, token := r.prove(ask, home)
			previous = token
			return claims
		}
		relayed := func() int {
			_, submission := r.carried("", true)
			return r.submit(submission).Rule
		}
		north(0)
		assert.Equal(t, []int{api.DiscsRule, api.CarriedRule}, []int{north(9).Rule, relayed()})

		store.Finish()
		_, err := r.Catalog.Sync(t.Context())
		require.NoError(t, err)
		claims := north(5)
		assert.Equal(t, []int{api.ItemisedRule, api.ItemisedRule}, []int{claims.Rule, relayed()})
		assert.Equal(t, api.DecisionNear, claims.Decision)
		assert.Len(t, claims.Travel.Origins(), 2)
		assert.Equal(t, api.DoubtImpossibleTravel, north(-5).Doubt, "the second place rules it out, and neither the first nor the last does")
	})
}

func TestAConfirmedThatOnlyItsZonesStopSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.putZones(northline)
		ask := r.askFrom(recordtest.Denver)
		ask.Device = nil
		claims, _ := r.prove(ask, fibre)
		assert.Equal(t, []any{api.Confirmed, api.DecisionNeither, api.DoubtZonesUnproven}, []any{claims.Outcome, claims.Decision, claims.Doubt})
		assert.Equal(t, []api.Doubt{api.DoubtNoDevice, api.DoubtZonesUnproven}, claims.Doubts)
	})
}
