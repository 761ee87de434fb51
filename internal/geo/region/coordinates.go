package region

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// position is a longitude, a latitude and perhaps a height. Pointers tell null from 0.
type position []*float64

func positionAt(lon, lat float64) position { return position{&lon, &lat} }

func (p position) complete() bool {
	return len(p) >= 2 && p[0] != nil && p[1] != nil && !math.IsNaN(*p[0]+*p[1])
}

func readRing(positions []position) (ring, error) {
	if len(positions) == 0 {
		return nil, nil
	}
	r := make(ring, len(positions))
	for i, p := range positions {
		var err error
		if r[i], err = p.vertex(); err != nil {
			return nil, fmt.Errorf("position %d %w", i+1, err)
		}
	}
	last := len(r) - 1
	if r[0] != r[last] {
		return nil, fmt.Errorf("the ring is not closed: it starts at %v and ends at %v", r[0], r[last])
	}
	return r[:last], r.checkCut()
}

func (p position) vertex() (vertex, error) {
	if !p.complete() {
		return vertex{}, errors.New("needs a longitude and a latitude")
	}
	if len(p) > 4 { // a height and a measure at most
		return vertex{}, fmt.Errorf("has %d numbers: give each longitude and latitude a list of its own", len(p))
	}
	lon, lat := *p[0], *p[1]
	if math.Abs(lon) > 360 || math.Abs(lat) > 180 {
		return vertex{}, fmt.Errorf("is [%.10g, %.10g], which looks like metres or feet, but longitude and latitude in degrees are needed: "+
			"convert the file with ogr2ogr -s_srs EPSG:CODE -t_srs EPSG:4326 out.geojson FILE, where CODE is that of its coordinate system", lon, lat)
	}
	v := snap(lon*stepsPerDegree, lat*stepsPerDegree)
	if abs(v.y) > mapNorth {
		return v, fmt.Errorf("is %v, but no latitude is beyond 90°: GeoJSON has longitude first, then latitude", v)
	}
	if abs(v.x) > mapEast {
		return v, fmt.Errorf("is %v, but longitudes run from -180 to 180: bring it into that range, and cut the polygon at 180° if it crosses there", v)
	}
	return v, nil
}

// checkCut refuses an edge over half the map wide. By RFC 7946 it goes the long way
// round, and its author almost always meant the short way. Only an edge at a pole,
// or the side of a band around the Earth, is clear. The ring ends where it starts.
func (r ring) checkCut() error {
	r = slices.Compact(slices.Clone(r))
	r = r[:len(r)-1]
	for i, a := range r {
		b := r.at(i + 1)
		if abs(b.x-a.x) <= mapEast || a.onPole() && b.onPole() {
			continue
		}
		if a.onCut() && b.onCut() && r.alongCut(i, len(r)-1)*r.alongCut(i+1, 1) > 0 {
			continue
		}
		return fmt.Errorf("the edge from %v to %v could go either way around the Earth: "+
			"cut the polygon at 180° if it crosses there, or else add a point in the middle of the edge", a, b)
	}
	return nil
}

// alongCut says which way the ring leaves vertex i along its meridian, in steps of by: 1 for north, -1 for south, and 0 if it
// goes no further than rounding could explain.
func (r ring) alongCut(i, by int) int {
	const least = stepsPerDegree / 1000
	from := r.at(i)
	for range r {
		i = (i + by) % len(r)
		switch to := r[i]; {
		case to.x != from.x:
			return 0
		case to.y-from.y >= least:
			return 1
		case from.y-to.y >= least:
			return -1
		}
	}
	return 0
}
