package draw

import (
	"math"
	"slices"

	"regioncheck/internal/geo"
)

// cylinder is the familiar map with straight meridians and parallels, for places that may be
// spread all over the world. It repeats to the east and west.
type cylinder struct {
	// lon is the middle meridian, and kmPerLon makes one parallel true to scale.
	lon, kmPerLon float64
}

// cylinderFor puts the map's seam in the widest gap between the points.
func cylinderFor(points []geo.Point) cylinder {
	lons := make([]float64, len(points))
	south, north := 90.0, -90.0
	for i, p := range points {
		lons[i], south, north = p.Lon, min(south, p.Lat), max(north, p.Lat)
	}
	slices.Sort(lons)
	// The usual seam is kept unless another is much better.
	middle, widest := (lons[0]+lons[len(lons)-1])/2, lons[0]+360-lons[len(lons)-1]+45
	for i := 1; i < len(lons); i++ {
		if gap := lons[i] - lons[i-1]; gap > widest {
			middle, widest = lons[i]-gap/2+180, gap
		}
	}
	trueLat := min(max(math.Abs(south+north)/2, (north-south)/3), 70)
	return cylinder{middle, geo.KmPerDegree * math.Cos(trueLat*geo.RadiansPerDegree)}
}

func (c cylinder) XY(p geo.Point) XY {
	return XY{math.Remainder(p.Lon-c.lon, 360) * c.kmPerLon, p.Lat * geo.KmPerDegree}
}

func (c cylinder) lines(lines [][]geo.Point) (traced [][]XY) {
	turn := 360 * c.kmPerLon
	for _, line := range lines {
		whole := make([]XY, len(line))
		for i, p := range line {
			if whole[i] = c.XY(p); i > 0 {
				whole[i].X += turn * math.Round((whole[i-1].X-whole[i].X)/turn)
			}
		}
		west, east := slices.Clone(whole), slices.Clone(whole)
		for i := range whole {
			west[i].X, east[i].X = west[i].X-turn, east[i].X+turn
		}
		traced = append(traced, west, whole, east)
	}
	return traced
}

// shape closes a ring that goes around the world by way of the nearer pole.
func (c cylinder) shape(rings [][]geo.Point) [][]XY {
	traced := c.lines(rings)
	for i, ring := range traced {
		if first, last := ring[0], ring[len(ring)-1]; math.Abs(last.X-first.X) > 180*c.kmPerLon {
			pole := math.Copysign(90*geo.KmPerDegree, first.Y)
			traced[i] = append(ring, XY{last.X, pole}, XY{first.X, pole})
		}
	}
	return traced
}
