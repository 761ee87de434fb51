package evidence_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestAnOriginWithNoBoundThatRelease080SavedIsSignedExportedAndVerified(t *testing.T) {
	s := newService(t)
	after := func(radiusKm float64) *api.Travel {
		return s.save(s.decided(recordtest.Denver, withDevice(recordtest.Denver), func(terms *challenge.Terms) {
			terms.Origin = &api.Origin{
				Challenge: "earlier", IssuedAt: terms.IssuedMs / 1000,
				Within: &api.Circle{Centre: api.Point(recordtest.Casper), RadiusKm: 30}, Device: &api.Circle{RadiusKm: radiusKm},
			}
		})).Travel
	}
	travel := after(math.Inf(1))
	assert.EqualValues(t, api.MaxAccuracyKm, travel.From.Device.RadiusKm)
	assert.InDelta(t, travel.Km*3600/api.TravelKmh, travel.ClearsAt-travel.From.IssuedAt, 40)
	assert.InDelta(t, 1e19, after(1e19).From.Device.RadiusKm, 0, "that release could sign this one, and its exports have it so")
	s.grow(1)
	summary, err := s.verify(s.export(evidence.ExportOptions{}), evidence.VerifyOptions{})
	require.NoError(t, err)
	assert.EqualValues(t, 3, summary.Outcomes[api.Confirmed])
}
