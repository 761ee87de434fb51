// Package explain shows why a verdict came out as it did.
package explain

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
)

// wholeEarthKm is the radius from which the judge takes a disc to rule out nothing.
const wholeEarthKm = geo.HalfTurnKm / 2

// Case is a verdict with the things that it names by hash.
type Case struct {
	// Verdict must have its Evidence.
	Verdict *api.Verdict
	Region  *region.Region
	// Listings has an entry for each of the evidence's measurements.
	Listings []api.Listing
}

// Why gives the verdict's doubts, or else its reason with the names of the verifiers that it is about.
func (c *Case) Why() string {
	text := c.Verdict.Why()
	if c.Verdict.Reason != api.ReasonRestsOnOneVerifier || c.Verdict.Decision != "" {
		return text
	}
	var discs []geo.Circle
	var owners, names []string
	for i, listing := range c.Listings {
		if disc, ok := c.disc(i); ok {
			discs, owners = append(discs, disc), append(owners, listing.Verifier)
		}
	}
	for _, i := range judge.Needed(c.Region, discs) {
		names = append(names, owners[i])
	}
	if len(names) == 0 {
		return text
	}
	return fmt.Sprintf("What the round trips show rests on one verifier, and does not hold without %s.", strings.Join(names, ", or without "))
}

// Sentence gives the verdict's reason, what it went without and what it proves. Bounds are rounded up, so that they stay true.
func (c *Case) Sentence() string {
	v, text := c.Verdict, c.Why()
	if rule, waivers := v.RuleAndWaivers(); waivers != "" {
		text += fmt.Sprintf(" Rule %s, waived: %s.", rule, waivers)
	}
	switch {
	case v.Within == nil:
		return text
	case v.Within.RadiusKm >= geo.HalfTurnKm:
		return text + " The key could be anywhere."
	}
	text += fmt.Sprintf(" A holder of the key was within %.0f km of %.4f,%.4f", math.Ceil(v.Within.RadiusKm+0.01), v.Within.Centre.Lat, v.Within.Centre.Lon)
	if v.MaxKmOutside != nil && *v.MaxKmOutside > 0 {
		text += fmt.Sprintf(", and at most %.0f km outside", math.Ceil(*v.MaxKmOutside))
	}
	return text + "."
}

// disc returns the disc of measurement i, unless it has none or that rules out nothing.
func (c *Case) disc(i int) (geo.Circle, bool) {
	km := c.Verdict.Evidence.Measurements[i].RadiusKm
	return geo.Circle{Centre: geo.Point(c.Listings[i].Position), RadiusKm: km}, km > 0 && km < wholeEarthKm
}

// area returns the rings of the possible area, of which the whole Earth has none, and whether there is one.
func (c *Case) area() (rings [][]geo.Point, exists bool) {
	if c.Verdict.Within == nil {
		return nil, false
	}
	var discs []geo.Circle
	for i := range c.Listings {
		if disc, ok := c.disc(i); ok {
			discs = append(discs, disc)
		}
	}
	outline, everywhere := judge.Area(discs)
	if len(outline) == 0 {
		return nil, everywhere
	}
	return [][]geo.Point{slices.Concat(outline, outline[:1])}, true
}

// circleAround returns a circle that holds a ring, to aim a map by.
func circleAround(ring []geo.Point) geo.Circle {
	corners := make([]geo.Vec, len(ring))
	for i, p := range ring {
		corners[i] = p.Vec()
	}
	from, to := geo.Span(corners)
	centre := from.Add(to).Unit()
	_, chord := centre.Farthest(corners)
	return geo.Circle{Centre: centre.Point(), RadiusKm: geo.ChordKm(chord)}
}
