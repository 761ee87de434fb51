package region

import (
	"fmt"
	"slices"
)

// An outer ring with no area is either a sliver that clipping left at an edge, or all that rounding or a drawing tool left of
// real ground. A border without that ground confirms fewer, so it is only noted. A zone without it would clear a subject.

// flatRing is a ring that has no area.
type flatRing struct {
	polygon string
	ring    ring
	hole    bool
}

// sliverKm is how near to its zone a flat ring must come to be a sliver. It allows for coordinates with five decimals.
const sliverKm = 0.002

// checkFlats refuses a zone's flat outer ring that is apart from the zone, and notes any others.
func (r *Region) checkFlats(flats []flatRing, doubt doubtRule) ([]string, error) {
	if len(flats) == 0 {
		return nil, nil
	}
	touches := func(v vertex) bool {
		_, km := r.NearestBorder(v.point())
		return km <= sliverKm || r.Contains(v.point())
	}
	for _, f := range flats {
		if doubt == doubtIsInside && !f.hole && !slices.ContainsFunc(f.ring, touches) {
			return nil, fmt.Errorf("%s has a part with no area at %v, which may stand for ground: draw its outline, export it with more precision, or remove it",
				f.polygon, f.ring[0])
		}
	}
	return []string{fmt.Sprintf("ignored parts or holes that have no area: %d; the first is in %s, at %v", len(flats), flats[0].polygon, flats[0].ring[0])}, nil
}

// checkFlatFeature refuses a feature with no area that is a circle, or that is of a zone and is not even a sliver.
// polygons are the feature's own.
func checkFlatFeature(f feature, polygons []polygon, doubt doubtRule) error {
	sliver := false
	for _, p := range polygons {
		for _, r := range p.outers {
			if r.corners() != nil {
				return nil
			}
			sliver = sliver || slices.ContainsFunc(r, func(v vertex) bool { return v != r[0] })
		}
	}
	if len(polygons) > 0 {
		if err := refuseCircle(f.label()+" is a polygon of no area", f.properties); err != nil {
			return err
		}
	}
	if doubt == doubtIsInside && !sliver {
		return fmt.Errorf("%s has no polygon with an area, so its ground would be in no zone: draw its outline, or leave it out with --where or --layer", f.label())
	}
	return nil
}

// checkCovered looks for outer rings of which the holes have left nothing. left is the outline of their polygon.
func (o *overlay) checkCovered(outers, left []ring, polygon string) error {
	inside := newWinding(left)
	remains := func(r ring) bool {
		for a, b := range r.edges() {
			count, work := inside.leftOf(a, b)
			if o.work += work; count > 0 || o.work > maxWork {
				return true
			}
		}
		return false
	}
	for _, r := range outers {
		switch {
		case r.area() < 0 || remains(r):
		case o.doubt == doubtIsInside:
			return fmt.Errorf(allHole+": remove the hole, or both", r[0])
		default:
			o.flaws = append(o.flaws, flaw{polygon, allHole, r[0], r.km2()})
		}
	}
	if o.work > maxWork {
		return errTangled
	}
	return nil
}
