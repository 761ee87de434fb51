package approx

import (
	"math"

	"regioncheck/internal/geo"
)

const (
	// The border is sampled this often, or less often if it would need more than mostSamples.
	stepKm       = 2
	mostSamples  = 6000
	leastSamples = 64

	// MaxSectors is the most directions that Nearest tells apart.
	MaxSectors = 48
)

// Border is a binary tree over points of a region's border, stored in depth-first order.
type Border []stretch

// stretch is a group of border points that are all within a radius of one of them.
type stretch struct {
	at      Vec
	radius2 float32
	next    int32 // the first node that is not part of this one
}

// NewBorder samples a region's rings.
func NewBorder(rings [][]geo.Point) Border {
	var length float64
	for _, ring := range rings {
		for i, p := range ring {
			length += geo.DistanceKm(p, ring[(i+1)%len(ring)])
		}
	}
	step := max(length/mostSamples, min(stepKm, length/leastSamples))
	var points []Vec
	for _, ring := range rings {
		points = appendSamples(points, ring, step)
	}
	return make(Border, 0, 2*len(points)).grow(points)
}

// appendSamples adds the ring's first point, and then one every so many km.
func appendSamples(points []Vec, ring []geo.Point, step float64) []Vec {
	var ahead float64
	for i, a := range ring {
		b := ring[(i+1)%len(ring)]
		km := geo.DistanceKm(a, b)
		for ; ahead < km; ahead += step {
			t := ahead / km
			points = append(points, Locate(geo.Point{Lat: a.Lat + t*(b.Lat-a.Lat), Lon: a.Lon + t*math.Remainder(b.Lon-a.Lon, 360)}))
		}
		ahead -= km
	}
	return points
}

// grow appends the tree over points, which it reorders.
func (b Border) grow(points []Vec) Border {
	if len(points) == 0 {
		return b
	}
	mean := Middle(points)
	middle, far := points[0], points[0]
	for _, p := range points {
		if p.chord2(mean) < middle.chord2(mean) {
			middle = p
		}
		if p.chord2(mean) > far.chord2(mean) {
			far = p
		}
	}

	// Split across the longest direction, at the mean.
	axis, split := far.Sub(mean), 0
	var radius2 float32
	for i, p := range points {
		radius2 = max(radius2, p.chord2(middle))
		if p.Sub(mean).Dot(axis) > 0 {
			points[i], points[split] = points[split], p
			split++
		}
	}
	if split == 0 || split == len(points) { // The mean is on the ground, and so above points that circle it.
		split = len(points) / 2
	}
	node := len(b)
	b = append(b, stretch{at: middle, radius2: radius2})
	if radius2 > 0 {
		b = b.grow(points[:split]).grow(points[split:])
	}
	b[node].next = int32(len(b))
	return b
}

// AppendNearest appends the nearest border point in each of an even count of directions from a prover. The overlap of
// discs holds the whole way from the prover to any of its points, so discs that rule these out rule out what lies behind.
func (b Border) AppendNearest(points []Vec, prover Vec, sectors int) []Vec {
	var nearest [MaxSectors]struct {
		node   *stretch
		square float32
	}
	ground := GroundAt(prover)
	// A stretch is taken as one point once it looks about as wide as two sectors.
	opening := 7 / float32(sectors)
	for i := 0; i < len(b); {
		node := &b[i]
		square := node.at.chord2(prover)
		if node.radius2 > opening*opening*square {
			i++
			continue
		}
		i = int(node.next)
		if s := &nearest[ground.Sector(node.at.Sub(prover), sectors)]; s.node == nil || square < s.square {
			s.node, s.square = node, square
		}
	}
	for _, s := range nearest[:sectors] {
		if s.node != nil {
			points = append(points, s.node.at)
		}
	}
	return points
}
