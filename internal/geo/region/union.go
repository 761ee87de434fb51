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
)

var errTangled = errors.New("too many edges overlap or cross: dissolve the features into one, or simplify them")

// A stage is one of the three steps from a file's rings to its outline. Each of its rounds but the last
// may move an edge by 8 mm, and BorderError allows for all of them.
type stage struct {
	rounds      int
	closeCracks bool
}

var (
	withinPolygon   = stage{rounds: 4} // for each ring, and again for rings together
	betweenPolygons = stage{rounds: 12, closeCracks: true}
)

// polygon is outer rings and their holes, as the file has them.
type polygon struct {
	name          string // where it is in the file
	outers, holes []ring
	sibling       bool // it is of the same feature as the polygon before
}

// overlay finds the outline of what rings enclose, in exact arithmetic.
type overlay struct {
	work, crossings int
	flaws           []flaw
	flats           []flatRing
	doubt           doubtRule
}

// unite returns the outline of the polygons' union, with the inside on its left, and says what it repaired.
func (o *overlay) unite(polygons []polygon) (all []ring, repairs []string, err error) {
	outlines, first := make([][]ring, len(polygons)), 0
	for i, p := range polygons {
		if outlines[i], err = o.resolve(p); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", p.name, err)
		}
		if next := i + 1; next == len(polygons) || !polygons[next].sibling {
			if err := o.checkNesting(polygons[first:next], outlines[first:next]); err != nil {
				return nil, nil, err
			}
			first = next
		}
	}
	all = slices.Concat(outlines...)
	if len(polygons) > 1 {
		paths, err := o.arrange(all, betweenPolygons)
		if err != nil {
			return nil, nil, err
		}
		all = outline(paths, func(winding int) bool { return winding > 0 })
	}
	repairs, err = weigh(o.flaws, all, o.doubt)
	return all, repairs, err
}

// stretch is a part of a ring that nothing meets between its ends, with how often the rings wind around each side.
type stretch struct {
	vertices    []vertex
	left, right int
}

// arrange cuts rings where they meet.
func (o *overlay) arrange(rings []ring, s stage) ([]stretch, error) {
	rings, junctions, err := o.node(rings, s)
	if err != nil {
		return nil, err
	}
	inside := newWinding(rings)
	var paths []stretch
	for _, vertices := range unshared(splitAt(rings, junctions)) {
		// The first edge speaks for the whole path.
		left, workLeft := inside.leftOf(vertices[0], vertices[1])
		right, workRight := inside.leftOf(vertices[1], vertices[0])
		if o.work += workLeft + workRight; o.work > maxWork {
			return nil, errTangled
		}
		paths = append(paths, stretch{vertices, left, right})
	}
	return paths, nil
}

// outline returns the rings around the area whose winding number passes the test, with that area on their left.
func outline(paths []stretch, within func(winding int) bool) (rings []ring) {
	var kept [][]vertex
	for _, p := range paths {
		switch left, right := within(p.left), within(p.right); {
		case left && !right:
			kept = append(kept, p.vertices)
		case right && !left:
			kept = append(kept, ring(p.vertices).reversed())
		}
	}
	// Sorting brings edges that coincide together, and makes the file's order irrelevant.
	slices.SortFunc(kept, func(a, b []vertex) int { return slices.CompareFunc(a, b, vertex.compare) })
	for _, loop := range link(slices.CompactFunc(kept, slices.Equal), func(v vertex) vertex { return v }) {
		var r ring
		for _, vertices := range loop {
			r = append(r, vertices[:len(vertices)-1]...)
		}
		rings = append(rings, r)
	}
	return rings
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
