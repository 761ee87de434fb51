package region

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"regioncheck/internal/geo"
)

// Where rings cross, programs disagree on what is inside. A file is refused unless all such areas together are tiny.
const maxRepairedShare = 0.001

// A doubtRule says on which side such an area is put. It is always the side on which fewer subjects pass, so a repair
// never enlarges a border or shrinks a zone. Its text is for notes.
type doubtRule string

const (
	doubtIsOutside doubtRule = "leaving out"
	doubtIsInside  doubtRule = "taking in"
)

// flaw is an area that may or may not have been meant as inside.
type flaw struct {
	polygon, cause string // cause has a verb for the place
	at             vertex
	km2            float64
}

const (
	ringCrosses = "the border crosses itself at %v, or goes twice around the same area"
	holeStrays  = "at %v a hole lies outside the outer ring or in another hole, or outer rings overlap"
	allHole     = "at %v holes cover the whole of an outer ring"
)

func once(winding int) bool  { return winding == 1 }
func atAll(winding int) bool { return winding != 0 }

// resolve returns the outline of a polygon.
func (o *overlay) resolve(p polygon) (all []ring, err error) {
	inside, inHole := once, atAll
	if o.doubt == doubtIsInside {
		inside, inHole = atAll, once
	}
	for _, r := range p.outers {
		rings, err := o.outlineOf(r, p.name, inside)
		if err != nil {
			return nil, err
		}
		if len(rings) == 0 && len(r) > 0 {
			o.flats = append(o.flats, flatRing{polygon: p.name, ring: r})
		}
		all = append(all, rings...)
	}
	outers := len(all)
	for _, r := range p.holes {
		rings, err := o.outlineOf(r, p.name, inHole)
		if err != nil {
			return nil, err
		}
		if len(rings) == 0 && len(r) > 0 {
			o.flats = append(o.flats, flatRing{polygon: p.name, ring: r, hole: true})
		}
		for _, hole := range rings {
			all = append(all, hole.reversed())
		}
	}
	if len(p.outers)+len(p.holes) == 1 {
		return all, nil
	}
	paths, err := o.arrangeNoting(all, p.name, holeStrays)
	if err != nil {
		return nil, err
	}
	left := outline(paths, inside)
	return left, o.checkCovered(all[:outers], left, p.name)
}

// outlineOf returns the outline of what one ring encloses, whichever way it winds.
func (o *overlay) outlineOf(r ring, polygon string, within func(winding int) bool) ([]ring, error) {
	if r = r.corners(); r == nil {
		return nil, nil
	}
	if r.area() < 0 {
		r = r.reversed()
	}
	paths, err := o.arrangeNoting([]ring{r}, polygon, ringCrosses)
	return outline(paths, within), err
}

// arrangeNoting arranges rings that should wind at most once around any place, and notes where they do not.
func (o *overlay) arrangeNoting(rings []ring, polygon, cause string) ([]stretch, error) {
	paths, err := o.arrange(rings, withinPolygon)
	for _, r := range outline(paths, func(winding int) bool { return winding < 0 || winding > 1 }) {
		o.flaws = append(o.flaws, flaw{polygon, cause, r[0], r.km2()})
	}
	return paths, err
}

// weigh refuses flaws that are not tiny beside the region, and otherwise describes their repair.
func weigh(flaws []flaw, region []ring, doubt doubtRule) ([]string, error) {
	if len(flaws) == 0 {
		return nil, nil
	}
	var whole, flawed float64
	for _, r := range region {
		whole += r.km2()
	}
	for _, f := range flaws {
		flawed += f.km2
	}
	worst := slices.MaxFunc(flaws, func(a, b flaw) int { return cmp.Compare(a.km2, b.km2) })
	cause := worst.polygon + ": " + fmt.Sprintf(worst.cause, worst.at)
	if flawed > maxRepairedShare*whole {
		return nil, fmt.Errorf("%s; %.3g km² is in doubt, which is too much to repair", cause, flawed)
	}
	return []string{fmt.Sprintf("repaired by %s %.3g km² that is in doubt; flaws: %d; the largest is in %s", doubt, flawed, len(flaws), cause)}, nil
}

// km2 is the ring's area on the globe, positive if it winds anticlockwise. It is close enough for weighing flaws.
func (r ring) km2() float64 {
	const kmPerStep = geo.EarthRadiusKm * geo.RadiansPerDegree / stepsPerDegree
	box := boxOf(r...)
	return r.area() * kmPerStep * kmPerStep * math.Cos((box.MinY+box.MaxY)/2/stepsPerDegree*geo.RadiansPerDegree)
}
