package oracle

import (
	"math"
	"slices"
)

// touchKm is how near counts as touching: a tenth of a millimetre.
const touchKm = 1e-7

// Polygon is an outer ring and its holes. A ring ends where it began, and its edges are straight
// in longitude and latitude.
type Polygon [][]Place

// Shape is a region: polygons that do not overlap.
type Shape struct {
	polygons []Polygon
	border   []path
}

// path is a run of the border, with a milestone at each corner.
type path struct {
	corners []Place
	// km[i] is where corners[i] lies along the path, on a scale that never understates the
	// distance between two of the path's points.
	km []float64
}

// NewShape joins the polygons. An edge that two of them share, as they do when a region is cut at
// the antimeridian, is not part of the border. Nor is one that stands for a pole.
func NewShape(polygons []Polygon) *Shape {
	uses := map[[2]Place]int{}
	rings := slices.Concat(polygons...)
	for _, ring := range rings {
		for i := 1; i < len(ring); i++ {
			uses[edgeName(ring[i-1], ring[i])]++
		}
	}
	onlyOnMap := func(a, b Place) bool { return uses[edgeName(a, b)] > 1 || math.Abs(a.Lat+b.Lat) == 180 }
	s := &Shape{polygons: polygons}
	for _, ring := range rings {
		start := 0
		for end := 1; end <= len(ring); end++ {
			if end == len(ring) || onlyOnMap(ring[end-1], ring[end]) {
				if end-start > 1 {
					s.border = append(s.border, newPath(ring[start:end]))
				}
				start = end
			}
		}
	}
	return s
}

// edgeName is the same for an edge in either direction, and at 180° east or west.
func edgeName(a, b Place) [2]Place {
	if a.Lon == -180 && b.Lon == -180 {
		a.Lon, b.Lon = 180, 180
	}
	if a.Lat > b.Lat || a.Lat == b.Lat && a.Lon > b.Lon {
		a, b = b, a
	}
	return [2]Place{a, b}
}

func newPath(corners []Place) path {
	km := make([]float64, len(corners))
	for i := 1; i < len(corners); i++ {
		a, b := corners[i-1], corners[i]
		// A degree of longitude is longest where the edge is nearest to the equator.
		lowest := min(max(0, min(a.Lat, b.Lat)), max(a.Lat, b.Lat))
		km[i] = km[i-1] + earthKm*degree*math.Hypot(b.Lat-a.Lat, (b.Lon-a.Lon)*math.Cos(lowest*degree))
	}
	return path{corners, km}
}

func (p path) at(km float64) Place {
	i, exact := slices.BinarySearch(p.km, km)
	if exact {
		return p.corners[i]
	}
	return p.corners[i-1].Towards(p.corners[i], (km-p.km[i-1])/(p.km[i]-p.km[i-1]))
}

// Towards returns the place a share of the way along the GeoJSON edge from p to q.
func (p Place) Towards(q Place, share float64) Place {
	return Place{p.Lat + share*(q.Lat-p.Lat), p.Lon + share*(q.Lon-p.Lon)}
}

// Contains counts the edges of each polygon that lie due east of p.
func (s *Shape) Contains(p Place) bool {
	for _, polygon := range s.polygons {
		inside := false
		for _, ring := range polygon {
			for i := 1; i < len(ring); i++ {
				a, b := ring[i-1], ring[i]
				if (a.Lat > p.Lat) != (b.Lat > p.Lat) && p.Lon < a.Lon+(p.Lat-a.Lat)/(b.Lat-a.Lat)*(b.Lon-a.Lon) {
					inside = !inside
				}
			}
		}
		if inside {
			return true
		}
	}
	return false
}

// borderMeets reports whether the border enters a set, of which clearance tells that it is at
// least so many kilometres from a point. It walks the whole border, each step as long as the
// clearance where it stands, so it cannot step over any part of the set.
func (s *Shape) borderMeets(clearance func(vec) float64) bool {
	for _, path := range s.border {
		for km := 0.0; km <= path.km[len(path.km)-1]; {
			step := clearance(path.at(km).vec())
			if step <= touchKm {
				return true
			}
			km += step
		}
	}
	return false
}

// Near reports whether some point of the region is within km of p.
func (s *Shape) Near(p Place, km float64) bool {
	from := p.vec()
	return s.Contains(p) || s.borderMeets(func(v vec) float64 { return v.km(from) - km })
}

// Deep reports whether p is inside, and no point of the border is within km of it.
func (s *Shape) Deep(p Place, km float64) bool {
	from := p.vec()
	return s.Contains(p) && !s.borderMeets(func(v vec) float64 { return v.km(from) - km })
}

// reaches reports whether some point of the region is at least km from p.
func (s *Shape) reaches(p Place, km float64) bool {
	return km <= 0 || s.Near(p.vec().times(-1).place(), math.Pi*earthKm-km)
}
