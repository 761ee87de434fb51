package region

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/go-json-experiment/json"
)

const reproject = "convert the file, for example with ogr2ogr -t_srs EPSG:4326"

// position is a longitude, a latitude and perhaps a height. Pointers tell null from 0.
type position []*float64

func (c *contents) addPolygons(g *object, name string) error {
	// Counting brackets refuses a huge geometry before it takes any memory.
	// A ring adds its own, its closing position's and perhaps two for its polygon.
	if c.arrays += bytes.Count(g.Coordinates, []byte("[")); c.arrays > MaxPoints+4*MaxRings {
		return errTooLarge
	}
	parts := make([][][]position, 1)
	target, shape := any(&parts[0]), "a list of rings"
	if g.Type == "MultiPolygon" {
		target, shape = &parts, "a list of polygons, each a list of rings"
	}
	if err := json.Unmarshal(g.Coordinates, target); err != nil {
		at := ""
		if meaning, ok := errors.AsType[*json.SemanticError](err); ok {
			at = string(meaning.JSONPointer)
		}
		return fmt.Errorf("%s: coordinates%s is wrong: a %s has %s, and a ring is a list of [longitude, latitude] in numbers",
			name, at, g.Type, shape)
	}
	for i, part := range parts {
		p := polygon{name: name}
		if len(parts) > 1 {
			p.name = fmt.Sprintf("%s, polygon %d", name, i+1)
		}
		for j, positions := range part {
			r, err := readRing(positions)
			if err != nil {
				return fmt.Errorf("%s, ring %d: %w", p.name, j+1, err)
			}
			if c.rings++; c.rings > MaxRings {
				return errTooLarge
			}
			p.rings = append(p.rings, r)
		}
		if len(p.rings) > 0 {
			c.polygons = append(c.polygons, p)
		}
	}
	return nil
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
	return r[:last], r[:last].checkCut()
}

func (p position) vertex() (vertex, error) {
	if len(p) < 2 || p[0] == nil || p[1] == nil {
		return vertex{}, errors.New("needs a longitude and a latitude")
	}
	lon, lat := *p[0], *p[1]
	if math.Abs(lon) > 360 || math.Abs(lat) > 180 {
		return vertex{}, fmt.Errorf("is [%.10g, %.10g], which looks like metres or feet, but longitude and latitude in degrees are needed: %s",
			lon, lat, reproject)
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
// or the side of a band round the Earth, is clear.
func (r ring) checkCut() error {
	for i, a := range r {
		b := r.at(i + 1)
		if abs(b.x-a.x) <= mapEast || a.onPole() && b.onPole() {
			continue
		}
		if a.onCut() && b.onCut() && r.at(i+len(r)-1).x == a.x && r.at(i+2).x == b.x {
			continue
		}
		return fmt.Errorf("the edge from %v to %v could go either way round the Earth: "+
			"cut the polygon at 180° if it crosses there, or else add a point in the middle of the edge", a, b)
	}
	return nil
}
