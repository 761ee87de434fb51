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
		want []pick.Choice
	}{
		"marginal":    {hint: inside(30), want: []pick.Choice{{Index: 4, Probes: wire.MaxProbes}}},
		"busy":        {hint: inside(30), busy: 0.6},
		"hopeless":    {hint: inside(2)},
		"comfortable": {hint: inside(150)},
		"no hint":     {},
	} {
		choices, err := picker.Choose(c.hint, waived, func(int) (float64, bool) { return c.busy, true })
		require.NoError(t, err)
		var asked []pick.Choice
		for _, choice := range choices {
			if choice.Probes > 0 {
				asked = append(asked, choice)
			}
		}
		assert.Len(t, choices, len(fleet), name)
		assert.Subset(t, asked, c.want, name)
		assert.LessOrEqual(t, len(asked), 2*len(c.want), "%s: at most one besides, for a flank", name)
	}
}
