package oracle_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/lab/check/oracle"
)

func TestEllipsoidDistances(t *testing.T) {
	var origin oracle.Place
	assert.InDelta(t, 10001.965729, origin.EllipsoidKm(oracle.Place{Lat: 90}), 1e-6, "a quarter of a meridian")
	assert.InDelta(t, 10018.754171, origin.EllipsoidKm(oracle.Place{Lon: 90}), 1e-6, "a quarter of the equator")

	// The judge's factor of 1.006 rests on this.
	rng := rand.New(rand.NewPCG(1, 1))
	var most float64
	for range 100_000 {
		from := oracle.Place{Lat: uniform(rng, -90, 90), Lon: uniform(rng, -180, 180)}
		km := logUniform(rng, 10*metre, 20000)
		to := from.Move(360*rng.Float64(), km)
		require.InDelta(t, km, from.Km(to), 1e-9)
		most = max(most, km/from.EllipsoidKm(to))
	}
	assert.InDelta(t, 1.0056, most, 0.0001)
}

func TestEdgesFollowParallels(t *testing.T) {
	colorado := oracle.NewShape([]oracle.Polygon{{{{37, -109}, {37, -102}, {41, -102}, {41, -109}, {37, -109}}}})
	// A great circle between the northern corners would pass 6 km north of the line.
	wyoming := oracle.Place{Lat: 41, Lon: -105.5}.Move(0, 3)
	assert.False(t, colorado.Contains(wyoming))
	assert.False(t, colorado.Near(wyoming, 3-metre/1000))
	assert.True(t, colorado.Near(wyoming, 3+metre/1000))
}
