package region

import (
	"github.com/peterstace/simplefeatures/rtree"

	"regioncheck/internal/geo"
)

// CostOfContains returns about how many edges Contains looks at for a valid p. It stops counting once that is over most.
func (r *Region) CostOfContains(p geo.Point, most int) (edges int) {
	v := spotOf(p)
	// The search fails only if its callback does.
	_ = r.inside.index.RangeSearch(boxOf(v, vertex{v.x, mapNorth}), func(id int) error {
		edges += len(r.inside.runs[id])
		if edges > most {
			return rtree.Stop
		}
		return nil
	})
	return edges
}
