package region

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"

	"github.com/peterstace/simplefeatures/rtree"

	"regioncheck/internal/geo"
)

// Coordinates are whole numbers of steps of about a centimetre. That makes tests
// on them exact, and rounds away the noise in values such as 179.9999999999999.
const (
	stepsPerDegree = 10_000_000
	mapEast        = 180 * stepsPerDegree
	mapNorth       = 90 * stepsPerDegree
)

// vertex is a longitude and a latitude in steps.
type vertex struct{ x, y int64 }

func snap(x, y float64) vertex { return vertex{int64(math.Round(x)), int64(math.Round(y))} }

func (v vertex) point() geo.Point {
	return geo.Point{Lat: float64(v.y) / stepsPerDegree, Lon: float64(v.x) / stepsPerDegree}
}

// String writes v as it would stand in the file, so that it can be searched for.
func (v vertex) String() string {
	p := v.point()
	return fmt.Sprintf("[%s, %s]", strconv.FormatFloat(p.Lon, 'f', -1, 64), strconv.FormatFloat(p.Lat, 'f', -1, 64))
}

func (v vertex) compare(w vertex) int { return cmp.Or(cmp.Compare(v.x, w.x), cmp.Compare(v.y, w.y)) }

// stepsTo is the distance to w along the grid's lines.
func (v vertex) stepsTo(w vertex) int64 { return abs(w.x-v.x) + abs(w.y-v.y) }

func (v vertex) onCut() bool  { return abs(v.x) == mapEast }
func (v vertex) onPole() bool { return abs(v.y) == mapNorth }

func abs(n int64) int64 { return max(n, -n) }

// turn is 1 if c lies to the left of the line from a to b, -1 if to the right
// and 0 if on it. Each product is at most the map's area, which fits in an int64.
func turn(a, b, c vertex) int { return cmp.Compare((b.x-a.x)*(c.y-a.y), (b.y-a.y)*(c.x-a.x)) }

// twiceArea is twice the signed area of a triangle on the map, which fits too.
func twiceArea(a, b, c vertex) int64 { return (b.x-a.x)*(c.y-a.y) - (b.y-a.y)*(c.x-a.x) }

// ring is a closed line. Its first vertex is not repeated at the end.
type ring []vertex

// at returns vertex i, counting on around the ring.
func (r ring) at(i int) vertex { return r[i%len(r)] }

func (r ring) edges() iter.Seq2[vertex, vertex] {
	return func(yield func(a, b vertex) bool) {
		for i, a := range r {
			if !yield(a, r.at(i+1)) {
				return
			}
		}
	}
}

func (r ring) reversed() ring {
	r = slices.Clone(r)
	slices.Reverse(r)
	return r
}

// area is the ring's area on the map in square steps, positive if it winds anticlockwise.
func (r ring) area() float64 {
	var sum float64
	for a, b := range r.edges() {
		sum += float64(twiceArea(r[0], a, b))
	}
	return sum / 2
}

// canonical gives one form to all ways of writing the same rings: no vertex in
// the middle of a straight edge, each ring starting at its least vertex, and the
// rings in order.
func canonical(rings []ring) []ring {
	var out []ring
	for _, r := range rings {
		if r = r.corners(); len(r) > 0 {
			first := slices.Index(r, slices.MinFunc(r, vertex.compare))
			out = append(out, slices.Concat(r[first:], r[:first]))
		}
	}
	slices.SortFunc(out, func(a, b ring) int { return slices.CompareFunc(a, b, vertex.compare) })
	return out
}

// corners returns r without repeated points, points on a straight edge and
// spikes of no width. It returns nil if no area is left.
func (r ring) corners() ring {
	out := make(ring, 0, len(r))
	for _, v := range r {
		for len(out) >= 2 && turn(out[len(out)-2], out[len(out)-1], v) == 0 {
			out = out[:len(out)-1]
		}
		out = append(out, v)
	}
	for n := len(out); n >= 3; n = len(out) {
		switch {
		case turn(out[n-2], out[n-1], out[0]) == 0:
			out = out[:n-1]
		case turn(out[n-1], out[0], out[1]) == 0:
			out = out[1:]
		default:
			return out
		}
	}
	return nil
}

// link chains paths into loops, each path starting at the place where the last
// ended. As many paths must leave each place as reach it.
func link(paths [][]vertex, place func(vertex) vertex) (loops [][][]vertex) {
	leaving := map[vertex][][]vertex{}
	for _, path := range paths {
		leaving[place(path[0])] = append(leaving[place(path[0])], path)
	}
	for _, first := range paths {
		var loop [][]vertex
		for at := place(first[0]); len(leaving[at]) > 0; {
			path := leaving[at][0]
			leaving[at] = leaving[at][1:]
			loop = append(loop, path)
			if at = place(path[len(path)-1]); at == place(first[0]) {
				break
			}
		}
		if loop != nil {
			loops = append(loops, loop)
		}
	}
	return loops
}

// indexItem is an entry for rtree.BulkLoad, which takes quadratic time if many
// boxes have the same centre. So each grows by its own fraction of a step.
func indexItem(id int, vertices ...vertex) rtree.BulkItem {
	box, grow := boxOf(vertices...), float64(id)/(4*MaxPoints)
	box.MinX, box.MinY = box.MinX-grow, box.MinY-grow
	return rtree.BulkItem{Box: box, RecordID: id}
}

func boxOf(vertices ...vertex) rtree.Box {
	low, high := vertices[0], vertices[0]
	for _, v := range vertices {
		low, high = vertex{min(low.x, v.x), min(low.y, v.y)}, vertex{max(high.x, v.x), max(high.y, v.y)}
	}
	return rtree.Box{MinX: float64(low.x), MinY: float64(low.y), MaxX: float64(high.x), MaxY: float64(high.y)}
}
