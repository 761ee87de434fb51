package decision

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
)

func TestOnlyACheckThatPassedMovesTheOriginSooner(t *testing.T) {
	// The places are 111 km apart: outside the earlier circle, but inside one of twice its radius.
	was, is := api.Circle{RadiusKm: 80}, api.StatedDevice{}
	is.Position.Lat, is.AccuracyKm = 1, 1
	stays := func(decision api.Decision, impossible bool) bool {
		var previous api.Claims
		previous.Device, previous.Decision = &is, decision
		previous.Within = &api.Circle{RadiusKm: 4000}
		previous.Travel = &api.Travel{From: api.Origin{Within: previous.Within, Device: &was}, Impossible: impossible}
		return *OriginOf(&previous, 0).Device == was
	}
	assert.False(t, stays(api.DecisionNear, false))
	assert.True(t, stays(api.DecisionNeither, false))
	assert.True(t, stays(api.DecisionNear, true))
}
