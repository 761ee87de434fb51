package pick_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/wire"
)

func TestOnlyTheVerifierThatHoldsAMarginalProofIsAskedForMoreProbes(t *testing.T) {
	centre := geo.Point{Lat: 40, Lon: -100}
	// The one at the centre is best placed to rule out the northern border.
	fleet := append(ring(centre, 0, 90, 200, 270), pick.Verifier{Metro: "middle", Position: centre, ErrorKm: 1})
	picker := pick.New(box(t, centre, 2), fleet, judge.DefaultSpeed)
	inside := func(km float64) *geo.Point { return new(geo.Destination(geo.Point{Lat: 42, Lon: -100}, 180, km)) }
	for name, c := range map[string]struct {
		hint *geo.Point
		busy float64
		want []pick.Seat
	}{
		"marginal":    {hint: inside(30), want: []pick.Seat{{Index: 4, Probes: wire.MaxProbes}}},
		"busy":        {hint: inside(30), busy: 0.6},
		"hopeless":    {hint: inside(2)},
		"comfortable": {hint: inside(150)},
		"no hint":     {},
	} {
		seats, err := picker.Seats(c.hint, waived, func(int) (float64, bool) { return c.busy, true })
		require.NoError(t, err)
		var asked []pick.Seat
		for _, seat := range seats {
			if seat.Probes > 0 {
				asked = append(asked, seat)
			}
		}
		assert.Len(t, seats, len(fleet), name)
		assert.Subset(t, asked, c.want, name)
		assert.LessOrEqual(t, len(asked), 2*len(c.want), "%s: at most one besides, for a flank", name)
	}
}
