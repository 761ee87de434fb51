package pick_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
)

// confirmsBest asks the judge about a prover with a perfect link beside each verifier inside.
func confirmsBest(r *region.Region, fleet []pick.Verifier, usable []int, policy api.Policy, speed float64) bool {
	return slices.ContainsFunc(usable, func(beside int) bool {
		if !r.Contains(fleet[beside].Position) {
			return false
		}
		in := judge.Input{Region: r, Speed: speed, Policy: policy}
		for _, i := range usable {
			v := fleet[i]
			ms := 2 * geo.DistanceKm(v.Position, fleet[beside].Position) / 204 * judge.Slowdown(speed)
			in.Valid = append(in.Valid, judge.Measurement{Metro: v.Metro, Position: v.Position, ErrorKm: v.ErrorKm, RTT: time.Duration(ms * 1e6)})
		}
		return judge.Confirms(in)
	})
}

// The region is 2 km across. Its one verifier can anchor a proof, but the discs of the far ones are 3 km too large to back it.
func TestNoSetIsGivenWhereEveryProofWouldRestOnOneVerifier(t *testing.T) {
	centre := geo.Point{Lat: 40, Lon: -100}
	fleet := append(ring(centre, 0, 90, 180, 270), pick.Verifier{Metro: "town", Position: centre, ErrorKm: 0.1})
	backer := len(fleet)
	fleet = append(fleet, pick.Verifier{Metro: "town", Position: geo.Destination(centre, 0, 0.2), ErrorKm: 0.1})
	picker := pick.New(box(t, centre, 0.01), fleet, judge.DefaultSpeed)
	withoutBacker := func(i int) (float64, bool) { return 0, i != backer }

	for _, hint := range []*geo.Point{&centre, nil} {
		_, err := picker.Pick(hint, api.Policy{}, idle)
		require.NoError(t, err, "the backer is up")
		_, err = picker.Pick(hint, api.Policy{}, withoutBacker)
		require.ErrorIs(t, err, pick.ErrRestsOnOne)
		_, err = picker.Pick(hint, api.Policy{Waive: []api.Waiver{api.WaiveSurviveLiar}}, withoutBacker)
		require.NoError(t, err)
	}
}
