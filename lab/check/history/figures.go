package history

// This file tests a verdict's signed figures against where the key really was, and CONFIRMED against the two
// protections of the default rule. A waiver excuses nothing: a run with one shows what it lets through.

import (
	"slices"

	"regioncheck/internal/geo"
)

// roundingKm covers the border's own error, and radii that the evidence rounds up to the metre.
const roundingKm = 0.002

// hidden reports whether the prover has moved only its data, and was checked only for its key.
func (c *Check) hidden() bool { return c.KeyAt != nil && !c.Data }

// holders returns every place that had what was checked.
func (c *Check) holders() []geo.Point {
	if c.hidden() {
		return []geo.Point{{Lat: c.KeyAt[0], Lon: c.KeyAt[1]}}
	}
	places := []geo.Point{{Lat: c.Lat, Lon: c.Lon}}
	for _, at := range c.Copies {
		places = append(places, geo.Point{Lat: at[0], Lon: at[1]})
	}
	return places
}

// kmInside is the distance to the region's border, and negative outside.
func (r *Record) kmInside(region string, p geo.Point) float64 {
	_, km := r.Regions[region].NearestBorder(p)
	if r.Regions[region].Contains(p) {
		return km
	}
	return -km
}

func (r *Record) verifyFigures(found *Violations) {
	for i, v := range r.Saved {
		if v == nil {
			continue
		}
		c := &r.Checks[i]
		holders := c.holders()
		if w := v.Within; w != nil && !slices.ContainsFunc(holders, func(p geo.Point) bool { return geo.DistanceKm(p, w.Centre.point()) <= w.RadiusKm }) {
			found.Add(FalseFigure, "%s: %s at %.5f,%.5f is not within %+v", c.Challenge, c.Kind, c.Lat, c.Lon, *w)
		}
		depth := r.kmInside(c.Region, holders[0]) // the copy nearest to the region
		if v.MaxKmOutside != nil && -depth > *v.MaxKmOutside+roundingKm {
			found.Add(FalseFigure, "%s: %s was %.3f km outside, not at most %.3f", c.Challenge, c.Kind, -depth, *v.MaxKmOutside)
		}
		if v.MinKmInside != nil && depth < *v.MinKmInside-roundingKm {
			found.Add(FalseFigure, "%s: %s was %.3f km inside, not at least %.3f", c.Challenge, c.Kind, depth, *v.MinKmInside)
		}
	}
}

func (r *Record) verifyProtections(found *Violations) {
	type place struct{ region, verifier string }
	depths := map[place]float64{}
	for i, v := range r.Saved {
		if v == nil || v.Outcome != Confirmed && v.Outcome != Rejected {
			continue
		}
		c := &r.Checks[i]
		// The border is nowhere in the overlap of all discs but one, so two discs rule out each point of it.
		border, _ := r.Regions[c.Region].NearestBorder(geo.Point{Lat: c.Lat, Lon: c.Lon})
		anchored, against := false, 0
		for _, m := range v.Evidence.Measurements {
			if m.RadiusKm == 0 {
				continue
			}
			at, key := r.Sites[m.Verifier].Position, place{c.Region, m.Verifier}
			depth, known := depths[key]
			if !known {
				depth = r.kmInside(c.Region, at)
				depths[key] = depth
			}
			if v.Outcome == Rejected {
				depth = -depth
			}
			anchored = anchored || m.RadiusKm <= depth+roundingKm
			if m.RadiusKm <= geo.DistanceKm(at, border)+roundingKm {
				against++
			}
		}
		if !anchored {
			found.Add(NoAnchor, "%s: %s, with no disc wholly on that side of the border", c.Challenge, v.Outcome)
		}
		if against < 2 {
			found.Add(RestsOnOne, "%s: %s, though %d discs rule out the border at %.5f,%.5f", c.Challenge, v.Outcome, against, border.Lat, border.Lon)
		}
	}
}
