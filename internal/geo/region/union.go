package region

import (
	"errors"
	"fmt"
	"slices"
)

// The limits on the work for one file, which a few thousand long edges could
// otherwise make last for hours.
const (
	maxWork      = 100_000_000 // edges compared
	maxCrossings = 100_000
	// Each round moves an edge by a centimetre or so, which BorderError allows for.
	maxRounds = 12
)

var errTangled = errors.New("too many edges overlap or cross: dissolve the features into one, or simplify them")

// polygon is an outer ring and its holes, as the file has them.
type polygon struct {
	name  string // where it is in the file
	rings []ring
}

// overlay finds the outline of what rings enclose, in exact arithmetic.
type overlay struct {
	work, crossings int
}

// unite returns the outline of the polygons' union, with the inside on its left.
func unite(polygons []polygon) ([]ring, error) {
	var o overlay
	var all []ring
	for _, p := range polygons {
		rings, err := o.outline(p.oriented(), true)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", p.name, err)
		}
		all = append(all, rings...)
	}
	if len(polygons) == 1 {
		return all, nil
	}
	return o.outline(all, false)
}

// oriented returns the rings that have an area, the outer one anticlockwise and
// holes clockwise. Files wind them either way, so only their order is believed.
func (p polygon) oriented() (rings []ring) {
	for i, r := range p.rings {
		if r = r.corners(); r == nil {
			continue
		}
		if (r.area() > 0) != (i == 0) {
			slices.Reverse(r)
		}
		rings = append(rings, r)
	}
	return rings
}

// outline returns the edges that have the inside on their left and the outside
// on their right, as rings. With onePolygon, rings may touch themselves and each
// other but not cross or overlap, since programs disagree on what that means.
func (o *overlay) outline(rings []ring, onePolygon bool) ([]ring, error) {
	rings, junctions, err := o.node(rings, onePolygon)
	if err != nil {
		return nil, err
	}
	inside := newWinding(rings)
	var kept [][]vertex
	for _, path := range unshared(splitAt(rings, junctions)) {
		// Nothing meets a path between its ends, so its first edge speaks for it.
		left, workLeft := inside.leftOf(path[0], path[1])
		right, workRight := inside.leftOf(path[1], path[0])
		switch o.work += workLeft + workRight; {
		case o.work > maxWork:
			return nil, errTangled
		case onePolygon && min(left, right) < 0:
			return nil, fmt.Errorf("at %v a hole lies outside the outer ring or in another hole, or a ring crosses itself", path[0])
		case onePolygon && max(left, right) > 1:
			return nil, fmt.Errorf("at %v a ring goes twice round the same area", path[0])
		case left > 0 && right <= 0:
			kept = append(kept, path)
		}
	}
	// Sorting brings edges that coincide together, and makes the file's order irrelevant.
	slices.SortFunc(kept, func(a, b []vertex) int { return slices.CompareFunc(a, b, vertex.compare) })
	var outline []ring
	for _, loop := range link(slices.CompactFunc(kept, slices.Equal), func(v vertex) vertex { return v }) {
		var r ring
		for _, path := range loop {
			r = append(r, path[:len(path)-1]...)
		}
		outline = append(outline, r)
	}
	return outline, nil
}

// unshared drops the edges that run as often one way as the other, as those
// between neighbours do. They are most of a map of counties, and never border.
func unshared(paths [][]vertex) [][]vertex {
	uses := map[edge]int{}
	for _, path := range paths {
		uses[edge{path[0], path[1]}]++
	}
	return slices.DeleteFunc(paths, func(path []vertex) bool {
		return uses[edge{path[0], path[1]}] == uses[edge{path[1], path[0]}]
	})
}

// splitAt cuts rings into paths from junction to junction. A ring with none is one path.
func splitAt(rings []ring, junctions map[vertex]bool) (paths [][]vertex) {
	for _, r := range rings {
		first := max(0, slices.IndexFunc(r, func(v vertex) bool { return junctions[v] }))
		closed, from := slices.Concat(r[first:], r[:first+1]), 0
		for i := 1; i < len(closed); i++ {
			if junctions[closed[i]] || i == len(r) {
				paths, from = append(paths, closed[from:i+1]), i
			}
		}
	}
	return paths
}
