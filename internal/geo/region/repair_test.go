package region

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTinyFlawsAreRepairedAndReported(t *testing.T) {
	for name, c := range map[string]struct {
		text            string
		inside, outside [2]float64
	}{
		"a loop of 10 cm":       {polygonOf(`[[-75,40],[-74,40],[-74,41.000001],[-73.999999,41],[-75,41],[-75,40]]`), [2]float64{-74.5, 40.5}, [2]float64{-73.9999998, 41.0000002}},
		"a loop outside":        {polygonOf(`[[0,0],[10,0],[10,10.1],[10.1,10],[0,10],[0,0]]`), [2]float64{9.99, 9.99}, [2]float64{10.02, 10.02}},
		"a loop inside":         {polygonOf(`[[0,0],[5.1,0],[5.1,0.1],[5,0.1],[5.05,-0.1],[10,0],[10,10],[0,10],[0,0]]`), [2]float64{5, 5}, [2]float64{5.07, 0.05}},
		"a hole that pokes out": {polygonOf(square, `[[9,4],[10.01,5],[9,6],[9,4]]`), [2]float64{5, 5}, [2]float64{10.005, 5}},
		"a hole's loop outside": {polygonOf(square, `[[9,4],[10.1,5.1],[10.1,4.9],[9,6],[9,4]]`), [2]float64{5, 5}, [2]float64{10.08, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			r := mustParse(t, c.text)
			require.True(t, r.Contains(lonLat(c.inside[0], c.inside[1])))
			require.False(t, r.Contains(lonLat(c.outside[0], c.outside[1])))
			require.Len(t, r.Notes(), 1)
			require.Contains(t, r.Notes()[0], "repaired by leaving out")
		})
	}
	require.Empty(t, mustParse(t, polygonOf(square, hole)).Notes())
}

func TestRoundingMakesNoFileInvalid(t *testing.T) {
	r := mustParse(t, polygonOf(`[[0,0],[3,1],[3,3],[1.00000001,0.33333334],[0,3],[0,0]]`))
	require.True(t, r.Contains(lonLat(2, 1)))
}

// Whatever is kept is inside by the even-odd rule and by the non-zero rule, and in no hole by either.
func TestARepairNeverEnlarges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const size = 1_000_000
	point := func() vertex { return vertex{random.Int64N(size), random.Int64N(size)} }
	tangle := func() ring { return ring{point(), point(), point(), point(), point(), point()} }
	count := func(rings []ring, v vertex) int {
		n, _ := newWinding(rings).leftOf(v, vertex{v.x + 1, v.y})
		return n
	}
	kept := 0
	for range 300 {
		p := polygon{outers: []ring{tangle()}, holes: []ring{tangle()}}
		rings, err := new(overlay).resolve(p)
		require.NoError(t, err)
		for range 50 {
			if v := point(); count(rings, v) != 0 {
				kept++
				require.EqualValues(t, 1, abs(int64(count(p.outers, v))))
				require.Zero(t, count(p.holes, v))
			}
		}
	}
	require.Greater(t, kept, 1000)
}
