// Package approx is quick, inexact geometry for choosing verifiers. No verdict rests on it.
package approx

import (
	"math"

	"regioncheck/internal/geo"
)

// Vec is a place, in kilometres from the Earth's centre. It is good to a metre.
type Vec struct{ X, Y, Z float32 }

// Locate returns a point's place.
func Locate(p geo.Point) Vec { return narrow(p.Vec().Scale(geo.EarthRadiusKm)) }

func narrow(v geo.Vec) Vec { return Vec{float32(v.X), float32(v.Y), float32(v.Z)} }

// Point undoes Locate.
func (v Vec) Point() geo.Point {
	return geo.Vec{X: float64(v.X), Y: float64(v.Y), Z: float64(v.Z)}.Point()
}

// Sub returns v - w.
func (v Vec) Sub(w Vec) Vec { return Vec{v.X - w.X, v.Y - w.Y, v.Z - w.Z} }

// Dot returns the dot product.
func (v Vec) Dot(w Vec) float32 { return v.X*w.X + v.Y*w.Y + v.Z*w.Z }

func (v Vec) chord2(w Vec) float32 {
	x, y, z := v.X-w.X, v.Y-w.Y, v.Z-w.Z
	return x*x + y*y + z*z
}

// Km estimates the distance over the ground without trigonometry, from the chord and the first term of the arc's
// series. It is 0.1 km short at 2,000 km, and 2% short at 10,000.
func (v Vec) Km(w Vec) float32 {
	square := v.chord2(w)
	return float32(math.Sqrt(float64(square))) * (1 + square*(1/(24*geo.EarthRadiusKm*geo.EarthRadiusKm)))
}

// Middle returns the place on the ground that is amid the others. There must be some.
func Middle(places []Vec) Vec {
	var sum geo.Vec
	for _, p := range places {
		sum = sum.Add(geo.Vec{X: float64(p.X), Y: float64(p.Y), Z: float64(p.Z)})
	}
	return narrow(sum.Scale(geo.EarthRadiusKm / max(sum.Len(), 1)))
}

// Ground is two directions at right angles on the ground at some place.
type Ground struct{ across, along Vec }

// GroundAt returns the ground at a place.
func GroundAt(place Vec) Ground {
	up := geo.Vec{X: float64(place.X), Y: float64(place.Y), Z: float64(place.Z)}.Unit()
	pole := geo.Vec{Z: 1}
	if math.Abs(up.Z) > 0.9 {
		pole = geo.Vec{X: 1}
	}
	across := pole.Cross(up).Unit()
	return Ground{narrow(across), narrow(up.Cross(across))}
}

// Sector numbers the direction of an offset from the place, out of an even count of sectors of nearly one width.
func (g *Ground) Sector(offset Vec, count int) int {
	x, y := offset.Dot(g.across), offset.Dot(g.along)
	half := count / 2
	s := min(int((1-x/(abs(x)+abs(y)+1e-9))*float32(half)/2), half-1)
	if y < 0 {
		s += half
	}
	return s
}

func abs(x float32) float32 { return math.Float32frombits(math.Float32bits(x) &^ (1 << 31)) }

// Step returns the place about km from another near the ground's own, towards one of eight points of the compass.
func (g *Ground) Step(from Vec, point int, km float32) Vec {
	const half = math.Sqrt2 / 2
	cosines := [8]float32{1, half, 0, -half, -1, -half, 0, half}
	x, y := km*cosines[point], km*cosines[(point+6)%8]
	return Middle([]Vec{{from.X + x*g.across.X + y*g.along.X, from.Y + x*g.across.Y + y*g.along.Y, from.Z + x*g.across.Z + y*g.along.Z}})
}
