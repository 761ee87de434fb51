package region

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/peterstace/simplefeatures/rtree"
)

type edge struct{ a, b vertex }

// meetings is where the edges of some rings meet, other than in following one another.
type meetings struct {
	junctions map[vertex]bool
	// cuts holds the vertices that each edge needs in its middle.
	cuts map[edge][]vertex
}

// node adds vertices until edges meet only at their ends, and returns where they
// meet. A crossing is rounded to the grid, which bends its edges and may make new ones.
func (o *overlay) node(rings []ring, s stage) ([]ring, map[vertex]bool, error) {
	for round := range s.rounds {
		// A corner that lay on a neighbour's edge may have been rounded a step off it,
		// and the crack between them would be border.
		m, err := o.findMeetings(rings, s.closeCracks && round == 0)
		if err != nil || len(m.cuts) == 0 {
			return rings, m.junctions, err
		}
		points := 0
		for i, r := range rings {
			rings[i] = m.cut(r)
			if points += len(rings[i]); points > 2*MaxPoints {
				return nil, nil, errTangled
			}
		}
	}
	return nil, nil, errTangled
}

func (o *overlay) findMeetings(rings []ring, closeCracks bool) (meetings, error) {
	var edges []edge
	var following []int // the index of each edge's successor
	var items []rtree.BulkItem
	for _, r := range rings {
		for a, b := range r.edges() {
			items = append(items, indexItem(len(edges), a, b))
			edges, following = append(edges, edge{a, b}), append(following, len(edges)+1)
		}
		following[len(edges)-1] -= len(r)
	}
	index := rtree.BulkLoad(items)
	m := meetings{junctions: map[vertex]bool{}, cuts: map[edge][]vertex{}}
	for i, e := range edges {
		err := index.RangeSearch(boxOf(e.a, e.b), func(j int) error {
			if o.work++; o.work > maxWork || o.crossings > maxCrossings {
				return errTangled
			}
			// Every vertex ends one edge, and every pair comes up in both orders.
			f := edges[j]
			if j != i && j != following[i] && f.holds(e.b, closeCracks) {
				o.work += touchWork
				m.add(f, e.b)
			}
			if i < j && e.straddles(f) && f.straddles(e) {
				at := e.crossing(f)
				o.crossings++
				m.add(e, at)
				m.add(f, at)
			}
			return nil
		})
		if err != nil {
			return m, err
		}
	}
	return m, nil
}

// touchWork is the cost of noting a touch, in comparisons of edges.
const touchWork = 8

func (m meetings) add(e edge, v vertex) {
	m.junctions[v] = true
	if v != e.a && v != e.b {
		m.cuts[e] = append(m.cuts[e], v)
	}
}

// cut returns r with the cuts of each edge put in, in order along it.
func (m meetings) cut(r ring) (out ring) {
	for a, b := range r.edges() {
		cuts := m.cuts[edge{a, b}]
		slices.SortFunc(cuts, func(v, w vertex) int {
			return cmp.Or(cmp.Compare(a.stepsTo(v), a.stepsTo(w)), cmp.Compare(abs(v.x-a.x), abs(w.x-a.x)))
		})
		if cuts != nil { // edges that coincide share the list
			cuts = slices.Compact(cuts)
			m.cuts[edge{a, b}] = cuts
		}
		out = append(append(out, a), cuts...)
	}
	return out
}

// holds reports whether v is on e, or with loosely within a step of it.
func (e edge) holds(v vertex, loosely bool) bool {
	if e.a.stepsTo(v)+v.stepsTo(e.b) != e.a.stepsTo(e.b) { // outside its box
		return false
	}
	off := abs(twiceArea(e.a, e.b, v))
	return off == 0 || loosely && off <= e.a.stepsTo(e.b)
}

// straddles reports whether the ends of e lie on opposite sides of f's line.
func (e edge) straddles(f edge) bool { return turn(f.a, f.b, e.a)*turn(f.a, f.b, e.b) < 0 }

// crossing returns the vertex nearest to where e crosses f. It is exact, so that
// it is the same whichever way around the edges come.
func (e edge) crossing(f edge) vertex {
	weightA := big.NewInt(abs(twiceArea(f.a, f.b, e.b)))
	weightB := big.NewInt(abs(twiceArea(f.a, f.b, e.a)))
	total := new(big.Int).Add(weightA, weightB)
	mean := func(a, b int64) int64 {
		sum := new(big.Int).Mul(weightA, big.NewInt(2*a+1))
		sum.Add(sum, new(big.Int).Mul(weightB, big.NewInt(2*b+1)))
		return sum.Div(sum, total).Rsh(sum, 1).Int64()
	}
	return vertex{mean(e.a.x, e.b.x), mean(e.a.y, e.b.y)}
}
