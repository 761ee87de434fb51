package atlas

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/geo"
)

func TestLandAndSea(t *testing.T) {
	for _, c := range []struct {
		name     string
		lat, lon float64
		land     bool
	}{
		{"Denver", 39.7, -105, true},
		{"Chukotka, just west of the antimeridian", 67, 179.9, true},
		{"Chukotka, just east of it", 67, -179.9, true},
		{"Antarctica", -85, 10, true},
		{"Alice Springs", -23.7, 133.9, true},
		{"the Atlantic", 30, -40, false},
		{"the Caspian Sea", 42, 50.5, false},
		{"the Pacific, on the antimeridian", 30, 180, false},
	} {
		assert.Equal(t, c.land, OnLand(geo.Point{Lat: c.lat, Lon: c.lon}), c.name)
	}
}
