package region

import (
	"cmp"
	"slices"

	"github.com/peterstace/simplefeatures/rtree"

	"regioncheck/internal/geo"
)

// runEdges is how many consecutive edges share an entry in a winding's index.
const runEdges = 8

// winding tells inside from outside, by the edges that pass north of a point.
type winding struct {
	runs  [][]vertex
	index *rtree.RTree
}

func newWinding(rings []ring) *winding {
	w := new(winding)
	var items []rtree.BulkItem
	for _, r := range rings {
		closed := slices.Concat(r, r[:1])
		for i := 0; i < len(r); i += runEdges {
			run := closed[i:min(i+runEdges+1, len(closed))]
			items = append(items, indexItem(len(w.runs), run...))
			w.runs = append(w.runs, run)
		}
	}
	w.index = rtree.BulkLoad(items)
	return w
}

// spotOf is where p is taken to be. Looking east and north of a point on the map's edge would leave the map.
func spotOf(p geo.Point) vertex {
	v := snap(p.Lon*stepsPerDegree, p.Lat*stepsPerDegree)
	return vertex{min(v.x, mapEast-1), min(v.y, mapNorth-1)}
}

func (w *winding) contains(p geo.Point) bool {
	v := spotOf(p)
	count, _ := w.leftOf(v, vertex{v.x + 1, v.y})
	return count > 0
}

// leftOf counts how often the rings wind anticlockwise around the spot that is
// an endlessly short way from v towards ahead, and a still shorter way to the left.
// No edge passes through such a spot. It also says how many edges it looked at.
func (w *winding) leftOf(v, ahead vertex) (count, work int) {
	d := vertex{ahead.x - v.x, ahead.y - v.y}
	westOfSpot := func(a vertex) bool { return cmp.Or(v.x-a.x, d.x, -d.y) > 0 }
	spotIsLeft := func(a, b vertex) bool {
		e := vertex{b.x - a.x, b.y - a.y}
		// If the first two tie, e and d are parallel, and only their senses matter.
		return cmp.Or(turn(a, b, v), turn(vertex{}, e, d), e.compare(vertex{})*d.compare(vertex{})) > 0
	}
	// The search fails only if its callback does.
	_ = w.index.RangeSearch(boxOf(v, vertex{v.x, mapNorth}), func(id int) error {
		run := w.runs[id]
		work += len(run)
		wasWest := westOfSpot(run[0])
		for i, b := range run[1:] {
			switch isWest := westOfSpot(b); {
			case isWest == wasWest:
				continue
			case isWest && spotIsLeft(run[i], b):
				count++
			case wasWest && !spotIsLeft(run[i], b):
				count--
			}
			wasWest = !wasWest
		}
		return nil
	})
	return count, work
}
