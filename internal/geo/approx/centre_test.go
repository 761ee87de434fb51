package approx_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/approx"
	"regioncheck/internal/geo/judge"
)

func TestAVerifierNearTheCentreHasABearingIfTheJudgeGivesItOne(t *testing.T) {
	centre := geo.Point{Lat: 40, Lon: -100}
	for _, km := range []float64{0, 0.0009, 0.002, 0.009} {
		near := geo.Destination(centre, 0, km)
		_, arcs := approx.Facing(centre, near)
		surrounded := judge.Surrounds(centre, []geo.Point{near, geo.Destination(centre, 120, 100), geo.Destination(centre, 240, 100)})
		assert.Equal(t, surrounded, arcs != 0, km)
	}
}
