package region

import (
	"fmt"
	"slices"
)

// checkNesting refuses a geometry with a part that lies within its other parts. No format allows that, and it is how a
// careless export writes a hole, which the union would fill. outlines has each part's rings, with the inside on their left.
func (o *overlay) checkNesting(parts []polygon, outlines [][]ring) error {
	if len(parts) < 2 {
		return nil
	}
	inside := newWinding(slices.Concat(outlines...))
	for i, rings := range outlines {
		for _, r := range rings {
			if o.isNested(inside, r) {
				return fmt.Errorf("%s lies within another polygon of its geometry, at %v, so it may be meant as a hole: make it one, or remove it", parts[i].name, r[0])
			} else if o.work > maxWork {
				return errTangled
			}
		}
	}
	return nil
}

// isNested reports whether other rings cover the inside of each of an outer ring's edges, and the outside of some. A ring that
// is only repeated is not nested.
func (o *overlay) isNested(inside *winding, r ring) (nested bool) {
	if r.area() < 0 {
		return false
	}
	for a, b := range r.edges() {
		left, workLeft := inside.leftOf(a, b)
		right, workRight := inside.leftOf(b, a)
		if o.work += workLeft + workRight; left < 2 || o.work > maxWork {
			return false
		}
		nested = nested || right > 0
	}
	return nested
}
