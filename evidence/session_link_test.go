package evidence_test

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/geo"
)

// linkConfig is of a bettor whom timing places near Colorado, and not in it.
func linkConfig(s *service, asks *[]api.Ask) evidence.SessionConfig {
	want, atBorder := wager, geo.Point{Lat: 40.9973, Lon: -104.9}
	want.SubjectKey, want.AnySubjectKey = &s.Verifiers[0].Key, false
	return evidence.SessionConfig{
		Gate: &evidence.Gate{Keys: s.keys}, Wants: []evidence.Want{want}, NearKm: 500, Previous: evidence.NoStore(),
		Check: func(_ context.Context, ask api.Ask) (*api.Verdict, error) {
			*asks = append(*asks, ask)
			return s.save(s.decided(atBorder, withDevice(atBorder))), nil
		},
	}
}

func TestASessionHoldsEachKindOfNetworkToItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for network, want := range map[api.Network]evidence.Doubt{"": "", api.NetworkMobile: "", api.NetworkFibre: evidence.DoubtTooFar} {
			var asks []api.Ask
			config := linkConfig(newService(t), &asks)
			config.NetworkOf, config.NearKmOn = func(string) api.Network { return network }, map[api.Network]float64{api.NetworkFibre: 0}
			session, err := evidence.NewSession(config)
			require.NoError(t, err)
			found, err := session.Locate(t.Context(), homeAddress)
			session.Close()
			require.NoError(t, err)
			assert.Equal(t, want, found.Doubt, network)
			assert.Equal(t, []any{network, want != ""}, []any{asks[0].Network, *asks[0].NearKm == 0})
		}
	})
}

func TestALimitForANetworkOnlyRefuses(t *testing.T) {
	config := linkConfig(newService(t), nil)
	config.NearKmOn = map[api.Network]float64{api.NetworkCable: 100}
	_, err := evidence.NewSession(config)
	require.ErrorIs(t, err, evidence.ErrBadWant)
	config.NetworkOf = func(string) api.Network { return "" }
	for network, km := range map[api.Network]float64{api.NetworkCable: 501, "dsl": 100, "": 100} {
		config.NearKmOn = map[api.Network]float64{network: km}
		_, err := evidence.NewSession(config)
		require.ErrorIs(t, err, evidence.ErrBadWant, network)
	}
}

func TestOnlyTheTimersChecksArePatientAndTheyEndBeforeThePass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for life, within := range map[time.Duration][2]int{0: {2000, 2000}, 5 * time.Second: {200, 1000}} {
			var asks []api.Ask
			config := linkConfig(newService(t), &asks)
			config.Wants[0].MaxAge = life
			session, err := evidence.NewSession(config)
			require.NoError(t, err)
			_, err = session.Locate(t.Context(), homeAddress)
			require.NoError(t, err)
			time.Sleep(cmp.Or(life, 5*time.Minute))
			session.Close()
			synctest.Wait()
			assert.Zero(t, asks[0].PatienceMs)
			assert.True(t, asks[1].PatienceMs >= within[0] && asks[1].PatienceMs <= within[1], asks[1].PatienceMs)
		}
	})
}

func TestASessionAsksWithItsLimitOnTheGapAndTakesNoVerdictWithout(t *testing.T) {
	var asks []api.Ask
	config := linkConfig(newService(t), &asks)
	config.Wants[0].MaxTCPGapMs = 8
	session, err := evidence.NewSession(config)
	require.NoError(t, err)
	defer session.Close()
	_, err = session.Locate(t.Context(), homeAddress)
	require.ErrorIs(t, err, evidence.ErrMismatch)
	assert.Equal(t, new(8), asks[0].MaxTCPGapMs)
}
