package region

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/geo"
)

// contents is what was chosen from a file.
type contents struct {
	rules    memberRules
	polygons []polygon
	centres  []geo.Point
	notes    []string
	// How many of each have been read.
	positions, rings, points, lines, blanks, hidden int
}

// collect reads the geometries of some of the chosen features.
func (in *reading) collect(features []feature) (*contents, error) {
	c, layers := &contents{rules: in.rules}, in.layers
	for _, f := range features {
		before, pointsBefore, ignoredBefore := len(c.polygons), c.points, c.ignored()
		if err := f.geometry.addTo(c, f.label()); err != nil {
			return nil, err
		}
		if err := f.refuseRings(in.rules); err != nil {
			return nil, fmt.Errorf("%s: %w", f.label(), err)
		}
		if c.points > pointsBefore && len(c.polygons) == before { // Beside a polygon, a point is its centre.
			if err := refuseCircle(f.label()+" is a Point", f.properties); err != nil {
				return nil, err
			}
		}
		if err := checkFlatFeature(f, c.polygons[before:], in.doubt); err != nil {
			return nil, err
		}
		if len(c.polygons) == before && c.ignored() == ignoredBefore { // an empty geometry
			c.blanks++
		}
		for i := before + 1; i < len(c.polygons); i++ {
			c.polygons[i].sibling = true
		}
		if len(c.polygons) > before {
			layers[f.layer] = true
		}
		// Layers such as states, counties and the nation cover one another, so their union is seldom meant.
		if len(layers) > 1 {
			return nil, fmt.Errorf("the file has polygons in several layers, such as %s: choose one with --layer", some(layers, ""))
		}
		if err := c.addCentre(f); err != nil {
			return nil, err
		}
	}
	if c.lines > 0 && len(c.polygons) == 0 {
		return nil, errors.New("the boundary is a LineString, which has no inside: make it a Polygon, or choose other features")
	}
	c.noteCounts()
	return c, nil
}

func (c *contents) addCentre(f feature) error {
	// A property of that name that is no list is something else, such as the name of a town.
	if text := f.properties["centre"]; strings.HasPrefix(text, "[") {
		var centre []float64
		if json.Unmarshal([]byte(text), &centre) != nil || len(centre) < 2 {
			return fmt.Errorf("%s: the centre property must be [longitude, latitude]", f.label())
		}
		c.centres = append(c.centres, geo.Point{Lat: centre[1], Lon: centre[0]})
	} else if text != "" && text != "null" && c.notes == nil {
		c.notes = []string{fmt.Sprintf("ignored the centre property %.40q, which is not [longitude, latitude]", text)}
	}
	return nil
}

func (c *contents) ignored() int { return c.points + c.lines + c.blanks }

func (c *contents) noteCounts() {
	if c.lines > 0 {
		c.notes = append(c.notes, fmt.Sprintf("ignored lines, which have no inside: %d", c.lines))
	}
	if c.points > 0 {
		c.notes = append(c.notes, fmt.Sprintf("ignored points, which have no inside: %d", c.points))
	}
	if c.blanks > 0 {
		c.notes = append(c.notes, fmt.Sprintf("ignored features that have no geometry: %d", c.blanks))
	}
	if c.hidden > 0 {
		c.notes = append(c.notes, fmt.Sprintf("used placemarks that are hidden: %d", c.hidden))
	}
}

// refuseCircle fails if a point has a radius, which is how drawing tools save a circle. They do not agree on its unit.
func refuseCircle(what string, values map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if strings.Contains(strings.ToLower(name), "radius") && !slices.Contains([]string{"", "null", "0"}, values[name]) {
			return fmt.Errorf("%s with a %.40q, and circles are not read: draw its outline as a Polygon, or leave it out", what, name)
		}
	}
	return nil
}

// reserve counts positions before they take memory. A ring may count as four more.
func (c *contents) reserve(positions int) error {
	if c.positions += positions; c.positions > MaxPoints+4*MaxRings {
		return errTooLarge
	}
	return nil
}

// addParts adds one geometry's polygons, each a list of rings. The format's rule tells their holes.
func (c *contents) addParts(parts [][][]position, name string, rule func([]ring) polygon) error {
	for i, part := range parts {
		name := name
		if len(parts) > 1 {
			name = fmt.Sprintf("%s, polygon %d", name, i+1)
		}
		var rings []ring
		for j, positions := range part {
			r, err := readRing(positions)
			if err != nil {
				return fmt.Errorf("%s, ring %d: %w", name, j+1, err)
			}
			if c.rings++; c.rings > MaxRings {
				return errTooLarge
			}
			rings = append(rings, r)
		}
		if slices.ContainsFunc(rings, func(r ring) bool { return len(r) > 0 }) {
			p := rule(rings)
			p.name = name
			c.polygons = append(c.polygons, p)
		}
	}
	return nil
}

// byOrder takes every ring after the first as a hole. Files wind them either way.
func byOrder(rings []ring) polygon { return polygon{outers: rings[:1], holes: rings[1:]} }

// byWinding takes as holes the rings that wind against the whole, as a Shapefile's do.
func byWinding(rings []ring) (p polygon) {
	var whole float64
	for _, r := range rings {
		whole += r.area()
	}
	for _, r := range rings {
		if r.area()*whole < 0 {
			p.holes = append(p.holes, r)
		} else {
			p.outers = append(p.outers, r)
		}
	}
	return p
}
