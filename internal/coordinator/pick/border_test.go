package pick

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo"
)

func TestBorderSamplesStayOnARingThatCrossesTheAntimeridian(t *testing.T) {
	ring := []geo.Point{{Lat: -17, Lon: 179.99}, {Lat: -17, Lon: -179.99}, {Lat: -16.99, Lon: -179.99}, {Lat: -16.99, Lon: 179.99}}
	samples := appendSamples(nil, ring, 0.5)
	require.Greater(t, len(samples), 10)
	for _, at := range samples {
		assert.Less(t, geo.DistanceKm(ring[0], place(at)), 3.0)
	}
}
