package draw

import (
	"math"

	"regioncheck/internal/geo"
)

// rimKm is how far from a Plane's middle the opposite side of the Earth is drawn.
const rimKm = 2 * geo.EarthRadiusKm

// Plane is Lambert's azimuthal equal-area map, in km east and north of its centre. It has no seam
// at the antimeridian or the poles. The one point opposite the centre becomes its whole rim.
type Plane struct{ centre, north, east geo.Vec }

// NewPlane returns the plane around a centre.
func NewPlane(centre geo.Point) Plane {
	north, east := centre.Axes()
	return Plane{centre.Vec(), north, east}
}

// XY returns where p is on the plane.
func (pl Plane) XY(p geo.Point) XY { return pl.place(p.Vec()) }

func (pl Plane) place(v geo.Vec) XY {
	x, y, km := v.Dot(pl.east), v.Dot(pl.north), v.Gap(pl.centre)*geo.EarthRadiusKm
	length := math.Sqrt(x*x + y*y)
	if length == 0 {
		return XY{km, 0}
	}
	return XY{x * km / length, y * km / length}
}

// Point is the inverse of XY. It reports false beyond the rim.
func (pl Plane) Point(at XY) (geo.Point, bool) {
	x, y := at.X/geo.EarthRadiusKm, at.Y/geo.EarthRadiusKm
	chord2 := x*x + y*y
	if chord2 >= 4 {
		return geo.Point{}, false
	}
	across := pl.east.Scale(x).Add(pl.north.Scale(y)).Scale(math.Sqrt(1 - chord2/4))
	return pl.centre.Scale(1 - chord2/2).Add(across).Point(), true
}

// Extent returns the area of a shape in km², and the box that holds it. Its rings have the inside on their left.
func (pl Plane) Extent(rings [][]geo.Point) (km2 float64, box Box) {
	var all []XY
	for _, ring := range pl.shape(rings) {
		km2, all = km2+signedArea(ring), append(all, ring...)
	}
	return km2, Bounds(all)
}

func (pl Plane) lines(lines [][]geo.Point) [][]XY {
	traced := make([][]XY, len(lines))
	for i, line := range lines {
		from := line[0].Vec()
		traced[i] = append(make([]XY, 0, len(line)), pl.place(from))
		for _, p := range line[1:] {
			to := p.Vec()
			traced[i], from = pl.follow(traced[i], from, to, 0), to
		}
	}
	return traced
}

// follow extends a line along the great circle between two points. Near the rim, even a short
// edge sweeps a long way around.
func (pl Plane) follow(line []XY, from, to geo.Vec, depth int) []XY {
	const longestKm, deepest = 150, 24
	last, next := line[len(line)-1], pl.place(to)
	if depth == deepest || math.Abs(next.X-last.X)+math.Abs(next.Y-last.Y) <= longestKm {
		return append(line, next)
	}
	middle := from.Add(to).Unit()
	return pl.follow(pl.follow(line, from, middle, depth+1), middle, to, depth+1)
}

// shape adds the rim to a shape that holds the point opposite the centre. Such a shape is turned
// inside out, so its area is negative.
func (pl Plane) shape(rings [][]geo.Point) [][]XY {
	const rounding = 1e-3 // km²
	traced := pl.lines(rings)
	var km2 float64
	for _, ring := range traced {
		km2 += signedArea(ring)
	}
	if km2 < -rounding || len(rings) == 0 {
		const steps = 720
		rim := make([]XY, steps)
		for i := range rim {
			sin, cos := math.Sincos(2 * math.Pi * float64(i) / steps)
			rim[i] = XY{rimKm * cos, rimKm * sin}
		}
		traced = append(traced, rim)
	}
	return traced
}

func signedArea(ring []XY) (area float64) {
	for i := 2; i < len(ring); i++ {
		a, b := ring[i-1].Plus(-ring[0].X, -ring[0].Y), ring[i].Plus(-ring[0].X, -ring[0].Y)
		area += (a.X*b.Y - a.Y*b.X) / 2
	}
	return area
}
