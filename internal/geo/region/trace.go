package region

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"regioncheck/internal/geo"
)

// sag is the most that a segment of the border strays from its edge, as a chord.
const sag = 0.25e-3 / geo.EarthRadiusKm

// trace returns the border of rings as closed chains of short segments.
func trace(rings []ring) ([][]geo.Vec, error) {
	var steps int64
	for _, r := range rings {
		for a, b := range r.edges() {
			steps += a.stepsTo(b)
		}
	}
	if degrees := steps / stepsPerDegree; degrees > MaxBorderDegrees {
		return nil, fmt.Errorf("the border is %d degrees long and the limit is %d: simplify it", degrees, MaxBorderDegrees)
	}
	var lines [][]geo.Vec
	for _, loop := range link(borderPaths(rings), vertex.onGlobe) {
		line := []geo.Vec{loop[0][0].point().Vec()}
		for _, path := range loop {
			for i, b := range path[1:] {
				line = appendEdge(line, path[i].point(), b.point())
			}
		}
		lines = append(lines, line)
	}
	if len(lines) == 0 {
		return nil, errors.New("the region has no border: it is empty, or covers the whole Earth")
	}
	return lines, nil
}

// borderPaths returns the stretches of rings that are border on the globe too.
func borderPaths(rings []ring) (paths [][]vertex) {
	// Edges on the cut run north at 180° and south at -180°. Where the region
	// goes on across the cut, the two cancel. This is how their sum changes, by latitude.
	change := map[int64]int{}
	for _, r := range rings {
		path := []vertex{r[0]}
		for a, b := range r.edges() {
			switch {
			case a.x == b.x && a.onCut():
				change[a.y]++
				change[b.y]--
			case a.y == b.y && a.onPole():
			default:
				path = append(path, b)
				continue
			}
			paths, path = append(paths, path), []vertex{b}
		}
		paths = append(paths, path)
	}
	northward, south := 0, vertex{}
	for _, y := range slices.Sorted(maps.Keys(change)) {
		north := vertex{mapEast, y}
		if northward > 0 {
			paths = append(paths, []vertex{south, north})
		} else if northward < 0 {
			paths = append(paths, []vertex{north, south})
		}
		northward, south = northward+change[y], north
	}
	return slices.DeleteFunc(paths, func(path []vertex) bool { return len(path) < 2 })
}

// onGlobe gives one name to the vertices that are one place on the globe.
func (v vertex) onGlobe() vertex {
	if v.onCut() || v.onPole() {
		v.x = mapEast
	}
	return v
}

// appendEdge appends the points after a that follow the edge to b. The edge's
// second derivative in space is at most (|Δlat| + |Δlon|)², in radians, and a
// curve strays from its chord by at most an eighth of that.
func appendEdge(line []geo.Vec, a, b geo.Point) []geo.Vec {
	north, east := b.Lat-a.Lat, b.Lon-a.Lon
	pieces := math.Ceil((math.Abs(north) + math.Abs(east)) * geo.RadiansPerDegree / math.Sqrt(8*sag))
	for i := 1.0; i < pieces; i++ {
		line = append(line, geo.Point{Lat: a.Lat + north*i/pieces, Lon: a.Lon + east*i/pieces}.Vec())
	}
	return append(line, b.Vec())
}
