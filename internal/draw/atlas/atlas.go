// Package atlas holds the coasts and borders that maps are drawn over. They are a backdrop, a few
// kilometres out in places, and no verdict depends on them. NOTICE has the credits.
package atlas

import (
	_ "embed"
	"math"
	"sync"

	"regioncheck/internal/geo"
)

var (
	//go:embed countries-50m.json.gz
	countriesFile []byte
	//go:embed states-10m.json.gz
	statesFile []byte
)

// Line is a run of points.
type Line = []geo.Point

// Atlas is the backdrop of every map.
type Atlas struct {
	// Land is closed rings with the land on their left. A ring may cross the antimeridian.
	Land []Line
	// Countries and States are the borders between countries, and between the states of the US.
	Countries, States []Line
}

// Get returns the atlas, which is decoded on first use. It must not be changed.
var Get = sync.OnceValue(func() *Atlas {
	countries := readTopology(countriesFile)
	return &Atlas{
		Land:      countries.rings("land"),
		Countries: countries.sharedArcs("countries"),
		States:    readTopology(statesFile).sharedArcs("states"),
	}
})

// OnLand reports whether p is on land, by counting the coasts between it and the sea at the north pole.
func OnLand(p geo.Point) bool {
	var land bool
	for _, ring := range Get().Land {
		east := math.Remainder(ring[0].Lon-p.Lon, 360)
		for i := 1; i < len(ring); i++ {
			was := east
			east = math.Remainder(ring[i].Lon-p.Lon, 360)
			if (was < 0) != (east < 0) && math.Abs(east-was) < 180 && ring[i-1].Lat+(ring[i].Lat-ring[i-1].Lat)*was/(was-east) > p.Lat {
				land = !land
			}
		}
	}
	return land
}
