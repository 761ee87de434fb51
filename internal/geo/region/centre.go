package region

import (
	"cmp"
	"math"
	"slices"

	"regioncheck/internal/geo"
)

// searchWidth is how many cells the search for the deepest point keeps at each size.
const searchWidth = 128

// deriveCentre returns the centre of mass if that is well inside, as it is in
// a compact region, and otherwise the point farthest from the border.
func (r *Region) deriveCentre() geo.Point {
	// By Stokes' theorem, the cross products around the border sum to twice the first moment.
	var moment geo.Vec
	for _, line := range r.lines {
		for i, b := range line[1:] {
			moment = moment.Add(line[i].Cross(b.Sub(line[i])))
		}
	}
	mass, deepest := r.sound(moment.Point()), r.deepest()
	if mass.depth >= deepest.depth/3 {
		return mass.at
	}
	return deepest.at
}

// A sounding is a point and its chord to the border, negative if it is outside.
type sounding struct {
	at    geo.Point
	depth float64
}

// sound measures the point of the coordinate grid that is nearest to p.
func (r *Region) sound(p geo.Point) sounding {
	p = snap(p.Lon*stepsPerDegree, p.Lat*stepsPerDegree).point()
	depth := r.border.Nearest(p.Vec(), 0).Gap
	if !r.Contains(p) {
		depth = -depth
	}
	return sounding{p, depth}
}

// deepest quarters the map again and again, and keeps the deepest cells.
func (r *Region) deepest() sounding {
	best := sounding{depth: math.Inf(-1)}
	cells := []sounding{{at: geo.Point{Lon: -90}}, {at: geo.Point{Lon: 90}}}
	for step := 45.0; step*stepsPerDegree > 1 && step*geo.RadiansPerDegree > best.depth/100; step /= 2 {
		var quarters []sounding
		for _, cell := range cells {
			for _, north := range []float64{-step, step} {
				for _, east := range []float64{-step, step} {
					quarters = append(quarters, r.sound(geo.Point{Lat: cell.at.Lat + north, Lon: cell.at.Lon + east}))
				}
			}
		}
		slices.SortStableFunc(quarters, func(a, b sounding) int { return cmp.Compare(b.depth, a.depth) })
		if cells = quarters[:min(searchWidth, len(quarters))]; cells[0].depth > best.depth {
			best = cells[0]
		}
	}
	return best
}
