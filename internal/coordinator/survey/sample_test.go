package survey

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo"
)

func TestASearchAsksFewMetrosAndFindsAVerifierThatIsInAnother(t *testing.T) {
	const stretch = 2 // Routes so long that only the metros near its true place can object.
	rng := rand.New(rand.NewPCG(1, 1))
	var places []geo.Point
	var metros []geo.Vec
	for range 300 {
		p := geo.Point{Lat: 25 + 25*rng.Float64(), Lon: -125 + 55*rng.Float64()}
		places, metros = append(places, p), append(metros, p.Vec())
	}
	survey := func(listed, actual geo.Point) *search {
		s := &search{metros: metros, measure: func(asked []int) (clues []clue) {
			for _, i := range asked {
				km := 5 + stretch*geo.DistanceKm(places[i], actual)
				clues = append(clues, clue{km, km < geo.DistanceKm(places[i], listed)})
			}
			return clues
		}}
		s.run(listed.Vec())
		return s
	}
	for i, listed := range places {
		require.LessOrEqual(t, len(survey(listed, listed).asked), nearMetros+spreadMetros+randomMetros)
		for _, actual := range places[:i] {
			if km := geo.DistanceKm(listed, actual); km > 5 && km < 700 && i%10 == 0 {
				require.Len(t, survey(listed, actual).asked, len(metros), "%v is listed at %v", actual, listed)
			}
		}
	}
}
