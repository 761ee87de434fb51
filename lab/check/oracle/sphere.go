package oracle

import "math"

const (
	earthKm = 6371.0088
	degree  = math.Pi / 180
)

// Place is a position in degrees.
type Place struct{ Lat, Lon float64 }

// vec is a direction from the Earth's centre.
type vec struct{ x, y, z float64 }

func (p Place) vec() vec {
	sinLat, cosLat := math.Sincos(p.Lat * degree)
	sinLon, cosLon := math.Sincos(p.Lon * degree)
	return vec{cosLat * cosLon, cosLat * sinLon, sinLat}
}

func (a vec) place() Place {
	return Place{math.Atan2(a.z, math.Hypot(a.x, a.y)) / degree, math.Atan2(a.y, a.x) / degree}
}

func (a vec) plus(b vec) vec      { return vec{a.x + b.x, a.y + b.y, a.z + b.z} }
func (a vec) minus(b vec) vec     { return vec{a.x - b.x, a.y - b.y, a.z - b.z} }
func (a vec) times(k float64) vec { return vec{a.x * k, a.y * k, a.z * k} }
func (a vec) dot(b vec) float64   { return a.x*b.x + a.y*b.y + a.z*b.z }
func (a vec) length() float64     { return math.Sqrt(a.dot(a)) }

func (a vec) cross(b vec) vec {
	return vec{a.y*b.z - a.z*b.y, a.z*b.x - a.x*b.z, a.x*b.y - a.y*b.x}
}

// km is the great-circle distance, by Kahan's formula, which is accurate at every angle.
func (a vec) km(b vec) float64 {
	return 2 * earthKm * math.Atan2(a.minus(b).length(), a.plus(b).length())
}

// compass returns the directions of north and east on the ground at p.
func (p Place) compass() (north, east vec) {
	return Place{p.Lat + 90, p.Lon}.vec(), Place{0, p.Lon + 90}.vec()
}

// Km is the distance to q on the sphere.
func (p Place) Km(q Place) float64 { return p.vec().km(q.vec()) }

// Bearing is the direction of q, in degrees clockwise from north.
func (p Place) Bearing(q Place) float64 {
	north, east := p.compass()
	to := q.vec()
	return math.Atan2(to.dot(east), to.dot(north)) / degree
}

// Move returns the place that is km away along a great circle.
func (p Place) Move(bearing, km float64) Place {
	north, east := p.compass()
	sinB, cosB := math.Sincos(bearing * degree)
	sin, cos := math.Sincos(km / earthKm)
	return p.vec().times(cos).plus(north.times(sin * cosB)).plus(east.times(sin * sinB)).place()
}
