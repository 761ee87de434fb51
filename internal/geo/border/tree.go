// Package border indexes closed lines on the Earth, and finds what a set of
// discs touches and what is nearest to or farthest from a point.
//
// It works in space, not on the sphere: a line is a chain of short straight
// segments between unit vectors, a disc is the ball that cuts it out of the
// sphere, and a distance is a chord (see geo.Chord).
package border

import (
	"cmp"
	"math"
	"slices"

	"regioncheck/internal/geo"
)

// leafSegments is the most segments that a leaf holds.
const leafSegments = 8

// Tree is a binary tree of capsules around a border. Capsules hug a line far more
// closely than boxes or balls do, so a query opens few of them. A Tree never changes.
type Tree struct {
	nodes []node // the root is first, and a node's left child follows it
}

// A node's part of the border lies within width of axis.
type node struct {
	axis  segment
	width float64
	right int // the right child, or 0 in a leaf
	// line is set if the part is one unbroken line. It runs from one end of the
	// axis to the other, so the axis lies within width of it too.
	line []geo.Vec
}

// segment is the points from + t×along, for t from 0 to 1.
type segment struct {
	from, along geo.Vec
	inverse     float64 // 1 / |along|²
}

func newSegment(from, to geo.Vec) segment {
	along := to.Sub(from)
	// The floor gives a segment of no length a finite inverse.
	return segment{from, along, 1 / max(along.Dot(along), 1e-40)}
}

// foot returns the t at which the segment's line passes closest to p.
func (s *segment) foot(p geo.Vec) float64 { return float64(p.Sub(s.from).Dot(s.along) * s.inverse) }

func (s *segment) at(t float64) geo.Vec { return s.from.Add(s.along.Scale(t)) }

func (s *segment) nearest(p geo.Vec) geo.Vec { return s.at(min(max(s.foot(p), 0), 1)) }

// gap2 is the square of the distance from p to s. Queries spend most of their time here.
func (s *segment) gap2(p geo.Vec) float64 {
	to := p.Sub(s.from)
	t := to.Dot(s.along) * s.inverse
	if t < 0 {
		t = 0
	} else if t > 1 {
		t = 1
	}
	return to.Gap2(s.along.Scale(t))
}

// New indexes lines, each of two or more points. There must be at least one.
// The tree keeps them.
func New(lines [][]geo.Vec) *Tree {
	t := new(Tree)
	t.group(slices.Clone(lines))
	t.nodes = slices.Clone(t.nodes) // without the spare capacity
	return t
}

// group appends the subtree of lines, which it halves by position.
func (t *Tree) group(lines [][]geo.Vec) {
	if len(lines) == 1 {
		t.follow(lines[0])
		return
	}
	starts := make([]geo.Vec, len(lines))
	for i, line := range lines {
		starts[i] = line[0]
	}
	axis := newSegment(geo.Span(starts))
	self := t.add(axis, lines...)
	// A stable sort has one result, whichever Go release does it.
	slices.SortStableFunc(lines, func(a, b []geo.Vec) int { return cmp.Compare(a[0].Dot(axis.along), b[0].Dot(axis.along)) })
	t.group(lines[:len(lines)/2])
	t.nodes[self].right = len(t.nodes)
	t.group(lines[len(lines)/2:])
}

// follow appends the subtree of one line, which it halves by length.
func (t *Tree) follow(line []geo.Vec) {
	self := t.add(newSegment(line[0], line[len(line)-1]), line)
	t.nodes[self].line = line
	if len(line) > leafSegments+1 {
		t.follow(line[:len(line)/2+1])
		t.nodes[self].right = len(t.nodes)
		t.follow(line[len(line)/2:])
	}
}

func (t *Tree) add(axis segment, lines ...[]geo.Vec) (index int) {
	var width2 float64
	for _, line := range lines {
		for _, p := range line {
			width2 = max(width2, axis.gap2(p))
		}
	}
	t.nodes = append(t.nodes, node{axis: axis, width: math.Sqrt(width2)})
	return len(t.nodes) - 1
}
