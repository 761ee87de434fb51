package pick

import (
	"math"

	"github.com/golang/geo/r3"

	"regioncheck/internal/geo"
)

const (
	// The border is sampled this often, or less often if it would need more than borderSamples.
	borderStepKm  = 3
	borderSamples = 4096

	// sectors is how many directions round a prover each get a threat.
	sectors = 24
	// A stretch of border is taken as one point once its radius is this share of its distance.
	openingRatio = 0.3
)

// border is a binary tree over points of the region's border, stored in depth-first order.
type border []stretch

// stretch is a group of border points that are all within radiusKm of one of them.
type stretch struct {
	at       r3.Vector
	radiusKm float64
	next     int // the first node that is not part of this one
}

func newBorder(rings [][]geo.Point) border {
	var length float64
	for _, ring := range rings {
		for i, p := range ring {
			length += geo.DistanceKm(p, ring[(i+1)%len(ring)])
		}
	}
	step := max(length/borderSamples, min(borderStepKm, length/sectors))
	var points []r3.Vector
	for _, ring := range rings {
		points = appendSamples(points, ring, step)
	}
	return make(border, 0, 2*len(points)).grow(points)
}

// appendSamples adds the ring's first point, and then one every stepKm.
func appendSamples(points []r3.Vector, ring []geo.Point, stepKm float64) []r3.Vector {
	var ahead float64
	for i, a := range ring {
		b := ring[(i+1)%len(ring)]
		km := geo.DistanceKm(a, b)
		for ; ahead < km; ahead += stepKm {
			t := ahead / km
			points = append(points, locate(geo.Point{Lat: a.Lat + t*(b.Lat-a.Lat), Lon: a.Lon + t*math.Remainder(b.Lon-a.Lon, 360)}))
		}
		ahead -= km
	}
	return points
}

// grow appends the tree over points, which it reorders.
func (b border) grow(points []r3.Vector) border {
	if len(points) == 0 {
		return b
	}
	var sum r3.Vector
	for _, p := range points {
		sum = sum.Add(p)
	}
	mean := sum.Mul(1 / float64(len(points)))
	middle, far := points[0], points[0]
	nearest, farthest := math.Inf(1), 0.0
	for _, p := range points {
		d := p.Sub(mean).Norm2()
		if d < nearest {
			middle, nearest = p, d
		}
		if d > farthest {
			far, farthest = p, d
		}
	}

	// Split across the longest direction, at the mean.
	axis, split := far.Sub(mean), 0
	var radius float64
	for i, p := range points {
		radius = max(radius, p.Sub(middle).Norm2())
		if p.Sub(mean).Dot(axis) > 0 {
			points[i], points[split] = points[split], p
			split++
		}
	}
	node := len(b)
	b = append(b, stretch{at: middle, radiusKm: math.Sqrt(radius)})
	if 0 < split && split < len(points) {
		b = b.grow(points[:split]).grow(points[split:])
	} else {
		b[node].radiusKm = 0 // one point, perhaps repeated
	}
	b[node].next = len(b)
	return b
}

// threats returns the nearest border point in each direction from the prover, reusing buf.
// The possible area is convex, so discs that rule these out rule out what lies behind them.
func (b border) threats(prover r3.Vector, ground ground, buf []threat) []threat {
	var nearest [sectors]struct {
		node   *stretch
		square float64
	}
	for i := 0; i < len(b); {
		node := &b[i]
		square := node.at.Sub(prover).Norm2()
		if node.radiusKm*node.radiusKm > openingRatio*openingRatio*square {
			i++
			continue
		}
		i = node.next
		if s := &nearest[ground.sector(node.at, sectors)]; s.node == nil || square < s.square {
			s.node, s.square = node, square
		}
	}
	buf = buf[:0]
	for _, s := range nearest {
		if s.node != nil {
			buf = append(buf, threat{
				at: s.node.at, km: apart(s.node.at, prover), claim: 1 << len(buf),
				best: untouched, second: untouched,
			})
		}
	}
	return buf
}

// ground is two directions at right angles on the ground at some place.
type ground struct{ across, along r3.Vector }

func groundAt(place r3.Vector) ground {
	across := place.Ortho()
	return ground{across, place.Cross(across).Normalize()}
}

// sector numbers the direction of a point, out of count sectors of nearly one width.
func (g *ground) sector(at r3.Vector, count int) int {
	x, y := at.Dot(g.across), at.Dot(g.along)
	half := count / 2
	s := min(int((1-x/(math.Abs(x)+math.Abs(y)+1e-9))*float64(half)/2), half-1)
	if y < 0 {
		s += half
	}
	return s
}
