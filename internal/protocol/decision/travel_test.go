package decision_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/protocol/decision"
)

var newark, denver = api.Point{Lat: 40.73, Lon: -74.17}, api.Point{Lat: 39.74, Lon: -104.99}

// A step is one check of a subject, at a time in seconds.
type step struct {
	at int64
	api.Finding
}

// says is a check whose timing proves little. The device is kmInside the region that was asked for.
func says(at int64, p api.Point, kmInside float64) step {
	return step{at, api.Finding{
		Rule: 3, Outcome: api.Inconclusive, MaxKmOutside: new(4000.0), Within: &api.Circle{Centre: newark, RadiusKm: 4000},
		Device: &api.StatedDevice{DevicePosition: api.DevicePosition{Position: p, AccuracyKm: 0.02}, KmInside: kmInside},
	}}
}

func proves(at int64, p api.Point) step {
	s := says(at, p, 50)
	s.Outcome, s.Within = api.Confirmed, &api.Circle{Centre: p, RadiusKm: 30}
	return s
}

func doubtsOf(steps ...step) (doubts []api.Doubt) {
	var previous *api.Claims
	for _, s := range steps {
		if previous != nil {
			s.Travel = decision.TravelOf(decision.OriginOf(previous, s.at), &s.Finding, s.at)
		}
		s.Decision, s.Doubt = decision.Of(&s.Finding, decision.Limits{NearKm: 5000}, s.Device)
		previous = &api.Claims{Finding: s.Finding, IssuedAt: s.at}
		doubts = append(doubts, s.Doubt)
	}
	return doubts
}

const flight = 5 * 3600

func TestARefusalDoesNotHideWhereTheDeviceThenWas(t *testing.T) {
	assert.Equal(t, []api.Doubt{"", api.DoubtDeviceOutside, api.DoubtImpossibleTravel, api.DoubtImpossibleTravel},
		doubtsOf(says(0, newark, 5), says(flight, denver, -2500), says(flight+5, newark, 5), says(flight+10, newark, 5)))
}

func TestAStalePositionIsNoOriginWhateverItsVerdictsDoubt(t *testing.T) {
	cached := says(flight, denver, -2500)
	cached.Device.AgeSeconds, cached.MaxKmOutside = 86_400, new(6000.0)
	assert.Equal(t, []api.Doubt{api.DoubtTooFar, ""}, doubtsOf(cached, says(flight+5, newark, 5)))
}

func TestAProofOutranksADevicesEarlierWordButNotAnotherProof(t *testing.T) {
	doubted := []api.Doubt{"", api.DoubtImpossibleTravel, api.DoubtImpossibleTravel}
	assert.Equal(t, doubted, doubtsOf(says(0, newark, 5), proves(1, denver), says(2, newark, 5)))
	assert.Equal(t, doubted, doubtsOf(proves(0, newark), proves(1, denver), proves(2, denver)))
}

func TestRefusedChecksCannotWalkTheOriginAway(t *testing.T) {
	steps, p := []step{says(0, denver, 100)}, denver
	for range 20 {
		p.Lat += 0.05
		steps = append(steps, says(1, p, -1))
	}
	doubts := doubtsOf(append(steps, says(1, p, 5))...)
	assert.Equal(t, api.DoubtImpossibleTravel, doubts[len(doubts)-1])
}
