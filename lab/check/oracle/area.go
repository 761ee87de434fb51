package oracle

import "math"

// disc is everywhere within km of a verifier.
type disc struct {
	centre vec
	km     float64
	chord  float64 // from the centre straight to the rim, on a sphere of radius 1
}

func newDisc(centre Place, km float64) disc {
	return disc{centre.vec(), km, 2 * math.Sin(km/earthKm/2)}
}

// area is where discs overlap. It is convex, so it is all in one piece.
type area []disc

// newArea leaves out discs of 90° or more, which are taken as the whole Earth.
func newArea(discs ...disc) area {
	var a area
	for _, d := range discs {
		if d.km < 90*degree*earthKm {
			a = append(a, d)
		}
	}
	return a
}

// clearance is positive outside the area, and at most the distance to it, because a chord never
// grows faster than its arc.
func (a area) clearance(v vec) float64 {
	most := math.Inf(-1)
	for _, d := range a {
		most = max(most, v.minus(d.centre).length()-d.chord)
	}
	return most * earthKm
}

// landmarks yields points of the area: each disc's centre and each crossing of two rims, if it
// lies in all the discs. An area that is not empty is a whole disc or has a corner, so it has one.
func (a area) landmarks(yield func(Place) bool) {
	offer := func(v vec) bool { return a.clearance(v) > touchKm || yield(v.place()) }
	for i, d := range a {
		if !offer(d.centre) {
			return
		}
		for _, e := range a[:i] {
			if left, right, cross := d.crossings(e); cross && (!offer(left) || !offer(right)) {
				return
			}
		}
	}
}

// crossings returns the two points where the rims cross. The angle at d's centre between e's
// centre and either point comes from the half-angle formulas of a spherical triangle.
func (d disc) crossings(e disc) (left, right vec, cross bool) {
	a, b, c := e.km/earthKm, d.km/earthKm, d.centre.km(e.centre)/earthKm
	s := (a + b + c) / 2
	if c == 0 || s < a || s < b || s < c {
		return left, right, false
	}
	halfSin2, halfCos2 := math.Sin(s-b)*math.Sin(s-c), math.Sin(s)*math.Sin(s-a) // times the same factor
	sin, cos := 2*math.Sqrt(halfSin2*halfCos2)/(halfSin2+halfCos2), (halfCos2-halfSin2)/(halfSin2+halfCos2)

	aside := d.centre.cross(e.centre.minus(d.centre))
	aside = aside.times(1 / aside.length())
	out, up := math.Sincos(b)
	middle := d.centre.times(up).plus(aside.cross(d.centre).times(out * cos))
	return middle.plus(aside.times(out * sin)), middle.minus(aside.times(out * sin)), halfSin2+halfCos2 > 0
}

// side says how an area lies against a region.
type side int

const (
	nowhere side = iota // it is empty
	inside
	outside
	astride
)

func (s *Shape) sideOf(a area) side {
	if len(a) == 0 {
		return astride
	}
	for p := range a.landmarks {
		switch {
		case s.borderMeets(a.clearance):
			return astride
		case s.Contains(p):
			return inside
		}
		return outside
	}
	return nowhere
}
