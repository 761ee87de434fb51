package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// The map is slowed, so that a millisecond of a busy machine's lateness is under 3 km.
const (
	slowdown = 40
	speed    = 205.0 / slowdown // km per ms
	earthKm  = 6371.0088
	errorKm  = 0.1 // each verifier's stated position error

	// The region is Colorado, whose edges follow parallels and meridians.
	region                   = "US-CO"
	south, north, west, east = 37.0, 41.0, -109.05, -102.05
	// A second region begins as the same, and may be redrawn to leave Denver out.
	movable, redrawnEast = "movable", -106.0
)

type point struct {
	Lat float64 `json:"lat"`
	Lon float64 `json:"lon"`
}

type place struct {
	metro string
	point
}

var centre = point{39, -105.5}

var verifierPlaces = map[string]place{
	"v1":  {"Denver", point{39.74, -104.99}},
	"v2":  {"Denver", point{39.70, -104.85}},
	"v3":  {"Pueblo", point{38.25, -104.61}},
	"v4":  {"Grand Junction", point{39.06, -108.55}},
	"v5":  {"Cheyenne", point{41.14, -104.82}},
	"v6":  {"Santa Fe", point{35.69, -105.94}},
	"v7":  {"Goodland", point{39.35, -101.71}},
	"v8":  {"Farmington", point{36.73, -108.22}},
	"v9":  {"Rock Springs", point{41.59, -109.20}},
	"v10": {"Guymon", point{36.68, -101.48}},
	"v11": {"Albuquerque", point{35.08, -106.65}},
}

func radians(degrees float64) float64 { return degrees * math.Pi / 180 }

type vector [3]float64

func (p point) vector() vector {
	sinLat, cosLat := math.Sincos(radians(p.Lat))
	sinLon, cosLon := math.Sincos(radians(p.Lon))
	return vector{cosLat * cosLon, cosLat * sinLon, sinLat}
}

func (v vector) chord(w vector) float64 {
	x, y, z := v[0]-w[0], v[1]-w[1], v[2]-w[2]
	return math.Sqrt(x*x + y*y + z*z)
}

func (v vector) km(w vector) float64 { return 2 * earthKm * math.Asin(v.chord(w)/2) }

func (p point) km(q point) float64 { return p.vector().km(q.vector()) }

func (p point) inside() bool { return p.Lat > south && p.Lat < north && p.Lon > west && p.Lon < east }

// roundTrip is the least time in which a signal can go from p to q and back.
func (p point) roundTrip(q point) time.Duration {
	return time.Duration(math.Ceil(2 * p.km(q) / speed * float64(time.Millisecond)))
}

// borderStepKm is the most by which a point of the border is away from one of the samples in border.
const borderStepKm = 0.16

var border = func() (samples []vector) {
	const steps = 2000
	for i := range steps + 1 {
		lat, lon := south+(north-south)*float64(i)/steps, west+(east-west)*float64(i)/steps
		samples = append(samples,
			point{lat, west}.vector(), point{lat, east}.vector(), point{south, lon}.vector(), point{north, lon}.vector())
	}
	return samples
}()

func (p point) kmToBorder() float64 {
	v, least := p.vector(), math.Inf(1)
	for _, sample := range border {
		least = min(least, v.chord(sample))
	}
	return 2 * earthKm * math.Asin(least/2)
}

// A disc is where one round trip allows the key to be, by the formula of docs/judge.md.
type disc struct {
	centre   point
	radiusKm float64
}

func discOf(verifier string, rttUs int64) disc {
	return disc{verifierPlaces[verifier].point, float64(rttUs)/1000/2*speed*1.006 + errorKm}
}

func borderEnters(discs []disc) bool {
	centres, chords := make([]vector, len(discs)), make([]float64, len(discs))
	for i, d := range discs {
		centres[i], chords[i] = d.centre.vector(), 2*math.Sin(min(d.radiusKm/earthKm, math.Pi)/2)
	}
	return slices.ContainsFunc(border, func(sample vector) bool {
		for i := range discs {
			if sample.chord(centres[i]) > chords[i] {
				return false
			}
		}
		return true
	})
}

// boundUs is the longest round trip that counts: twice fibre's to the farthest corner, plus 10 ms.
func boundUs(verifier string) float64 {
	var farthest float64
	for _, corner := range []point{{south, west}, {south, east}, {north, west}, {north, east}} {
		farthest = max(farthest, verifierPlaces[verifier].km(corner))
	}
	return (2*2*farthest/205 + 10) * slowdown * 1000
}

// surrounded says that the verifiers leave no gap of 180° around the centre.
func surrounded(verifiers []string) bool {
	var bearings []float64
	for _, name := range verifiers {
		from, to, across := radians(centre.Lat), radians(verifierPlaces[name].Lat), radians(verifierPlaces[name].Lon-centre.Lon)
		bearings = append(bearings, math.Atan2(math.Sin(across)*math.Cos(to),
			math.Cos(from)*math.Sin(to)-math.Sin(from)*math.Cos(to)*math.Cos(across)))
	}
	if len(bearings) == 0 {
		return false
	}
	slices.Sort(bearings)
	previous := bearings[len(bearings)-1] - 2*math.Pi
	for _, bearing := range bearings {
		if bearing-previous >= math.Pi {
			return false
		}
		previous = bearing
	}
	return true
}

func drawInside(random *rand.Rand) point {
	return point{south + (north-south)*random.Float64(), west + (east-west)*random.Float64()}
}

// drawOutside gives a point from 10 m to 100 km beyond the border, most of them close to it.
func drawOutside(random *rand.Rand) point {
	p, beyond := drawInside(random), 1e-4*math.Pow(1e4, random.Float64())
	return []point{{south - beyond, p.Lon}, {north + beyond, p.Lon}, {p.Lat, west - beyond}, {p.Lat, east + beyond}}[random.IntN(4)]
}
