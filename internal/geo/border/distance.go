package border

import (
	"math"

	"regioncheck/internal/geo"
)

// Nearby is the answer of Nearest.
type Nearby struct {
	// At is Gap from the point asked about, and within Off of the border.
	At       geo.Vec
	Gap, Off float64
}

// Nearest finds the border's nearest point to p, or with some tolerance a point
// about as near: Off is at most tolerance, and no border is nearer than Gap less
// tolerance. The work depends on the tolerance, not on how detailed the border is.
func (t *Tree) Nearest(p geo.Vec, tolerance float64) Nearby {
	s := search{tree: t, p: p, tolerance: tolerance, gap: math.Inf(1)}
	s.nearest(0, math.Sqrt(t.nodes[0].axis.gap2(p)))
	return Nearby{At: s.found.nearest(p), Gap: s.gap, Off: s.off}
}

// Farthest returns the greatest distance from p to the border.
func (t *Tree) Farthest(p geo.Vec) float64 {
	s := search{tree: t, p: p}
	s.farthest(0)
	return s.gap
}

// search holds the best that a query has found so far.
type search struct {
	tree      *Tree
	p         geo.Vec
	tolerance float64
	found     segment
	gap, off  float64
}

// nearest searches node i, whose axis is gap from p.
func (s *search) nearest(i int, gap float64) {
	nodes := s.tree.nodes
	switch n := &nodes[i]; {
	case gap-n.width >= s.gap-s.tolerance:
	case n.line != nil && n.width <= s.tolerance:
		s.found, s.gap, s.off = n.axis, gap, n.width
	case n.right == 0:
		for j := range len(n.line) - 1 {
			edge := newSegment(n.line[j], n.line[j+1])
			if gap2 := edge.gap2(s.p); gap2 < s.gap*s.gap {
				s.found, s.gap, s.off = edge, math.Sqrt(gap2), 0
			}
		}
	default:
		first, second := i+1, n.right
		near, far := math.Sqrt(nodes[first].axis.gap2(s.p)), math.Sqrt(nodes[second].axis.gap2(s.p))
		if far-nodes[second].width < near-nodes[first].width {
			first, second, near, far = second, first, far, near
		}
		s.nearest(first, near)
		s.nearest(second, far)
	}
}

func (s *search) farthest(i int) {
	nodes := s.tree.nodes
	if nodes[i].right == 0 {
		_, gap := s.p.Farthest(nodes[i].line)
		s.gap = max(s.gap, gap)
		return
	}
	first, second := i+1, nodes[i].right
	far, near := nodes[first].greatestGap(s.p), nodes[second].greatestGap(s.p)
	if far < near {
		first, second, near, far = second, first, far, near
	}
	if far > s.gap {
		s.farthest(first)
	}
	if near > s.gap {
		s.farthest(second)
	}
}

func (n *node) greatestGap(p geo.Vec) float64 {
	return math.Sqrt(max(p.Gap2(n.axis.from), p.Gap2(n.axis.at(1)))) + n.width
}
