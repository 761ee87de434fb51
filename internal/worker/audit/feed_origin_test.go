package audit

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
)

func TestAFeedShowsNothingThatGivesAnEarlierPlaceAway(t *testing.T) {
	claims := new(api.Claims)
	claims.Travel = &api.Travel{From: api.Origin{Challenge: "c", Device: &api.Circle{RadiusKm: 1}}, Km: 900, Seconds: 60, Impossible: true, ClearsAt: 2700}
	claims.Travel.Others = []api.Origin{claims.Travel.From}
	hideOrigin(claims)
	assert.Equal(t, &api.Travel{From: api.Origin{Challenge: "c"}, Seconds: 60, Impossible: true}, claims.Travel)
}
