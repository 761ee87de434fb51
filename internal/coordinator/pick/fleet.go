package pick

import (
	"math"

	"github.com/golang/geo/r3"
	"github.com/golang/geo/s2"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// member is a verifier as one region sees it.
type member struct {
	index   int // in the fleet
	metro   int // the same number for the same metro
	at      r3.Vector
	errorKm float64
	depthKm float64 // to the border from inside, and 0 outside
	bearing float64 // from the region's centre, in degrees from 0 to 360
	faces   compass // empty for a verifier at the centre, which has no bearing
}

// metro is a group of members with bounds that hold for all of them, so that a search can pass
// over it whole.
type metro struct {
	number   int
	members  []member
	at       r3.Vector
	radiusKm float64
	depthKm  float64
	faces    compass
}

func groupMetros(r *region.Region, fleet []Verifier) []metro {
	var metros []metro
	numbers := map[string]int{}
	for i, v := range fleet {
		n, known := numbers[v.Metro]
		if !known {
			n = len(metros)
			numbers[v.Metro] = n
			metros = append(metros, metro{number: n})
		}
		m := member{index: i, metro: n, at: locate(v.Position), errorKm: v.ErrorKm}
		if r.Contains(v.Position) {
			_, m.depthKm = r.NearestBorder(v.Position)
		}
		if geo.DistanceKm(r.Centre(), v.Position) > atCentreKm {
			m.bearing = turn(0, geo.Bearing(r.Centre(), v.Position))
			m.faces = facing(m.bearing)
		}
		metros[n].members = append(metros[n].members, m)
	}
	for i := range metros {
		metros[i].summarise()
	}
	return metros
}

func (m *metro) summarise() {
	for _, v := range m.members {
		m.at = m.at.Add(v.at)
	}
	m.at = m.at.Normalize().Mul(geo.EarthRadiusKm)
	for _, v := range m.members {
		m.radiusKm = max(m.radiusKm, apart(m.at, v.at))
		m.depthKm = max(m.depthKm, v.depthKm)
		m.faces |= v.faces
	}
}

// locate gives a point's place in kilometres from the Earth's centre.
func locate(p geo.Point) r3.Vector {
	return s2.PointFromLatLng(s2.LatLngFromDegrees(p.Lat, p.Lon)).Mul(geo.EarthRadiusKm)
}

// apart estimates the distance over the ground without trigonometry, from the chord and the
// first term of the arc's series. It is 0.1 km short at 2,000 km, and 2% short at 10,000.
func apart(a, b r3.Vector) float64 {
	x, y, z := a.X-b.X, a.Y-b.Y, a.Z-b.Z
	square := x*x + y*y + z*z
	return math.Sqrt(square) * (1 + square*(1/(24*geo.EarthRadiusKm*geo.EarthRadiusKm)))
}

// place undoes locate.
func place(at r3.Vector) geo.Point {
	ll := s2.LatLngFromPoint(s2.Point{Vector: at})
	return geo.Point{Lat: ll.Lat.Degrees(), Lon: ll.Lng.Degrees()}
}
