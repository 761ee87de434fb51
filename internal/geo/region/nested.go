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
	rings := slices.Concat(outlines...)
	first := o.firstNested(rings)
	if first >= 0 {
		// An edge may leave the other parts between its ends, as over a bay. Cutting the edges shows that, but takes longer.
		cut, _, err := o.node(slices.Clone(rings), betweenPolygons)
		if err != nil {
			return err
		}
		first = o.firstNested(cut)
	}
	if o.work > maxWork {
		return errTangled
	}
	if first < 0 {
		return nil
	}
	part := 0
	for before := len(outlines[0]); before <= first; before += len(outlines[part]) {
		part++
	}
	return fmt.Errorf("%s lies within another polygon of its geometry, at %v, so it may be meant as a hole: make it one, or remove it", parts[part].name, rings[first][0])
}

// firstNested returns the index of a ring that isNested, or -1.
func (o *overlay) firstNested(rings []ring) int {
	inside := newWinding(rings)
	return slices.IndexFunc(rings, func(r ring) bool { return o.isNested(inside, r) })
}

// isNested reports whether other rings cover the inside of each of an outer ring's edges, and the outside of some, where
// those begin. A ring that is only repeated is not nested.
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
