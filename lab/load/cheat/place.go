package cheat

import (
	"math"
	"math/rand/v2"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/lab/world"
)

// How far from the border cheaters are.
const (
	nearestKm  = 0.01
	nearKm     = 50
	farthestKm = 5000
	// A tunnel from farther away is easy to see.
	farthestTunnelKm = 1500
)

// Border draws positions outside one region. It is safe for concurrent use.
type Border struct {
	region *region.Region
	edges  [][2]geo.Point
	length world.Weights
}

// NewBorder prepares a region's border, holes and islands included.
func NewBorder(r *region.Region) *Border {
	b := &Border{region: r}
	for _, ring := range r.Rings() {
		for i, from := range ring {
			to := ring[(i+1)%len(ring)]
			b.edges = append(b.edges, [2]geo.Point{from, to})
			b.length.Add(geo.DistanceKm(from, to))
		}
	}
	return b
}

// Draw returns a cheater's position: half are 10 m to 50 km beyond the border (log-uniform), and half up to 5,000 km.
func (b *Border) Draw(rng *rand.Rand) geo.Point {
	return b.draw(rng, rng.IntN(2) == 0, farthestKm)
}

// DrawTunnel returns the position of one that uses a tunnel, up to 1,500 km beyond the border.
func (b *Border) DrawTunnel(rng *rand.Rand) geo.Point { return b.draw(rng, false, farthestTunnelKm) }

func (b *Border) draw(rng *rand.Rand, near bool, mostKm float64) geo.Point {
	for {
		km := nearestKm + rng.Float64()*(mostKm-nearestKm)
		if near {
			km = nearestKm * math.Pow(nearKm/nearestKm, rng.Float64())
		}
		edge := b.edges[b.length.Draw(rng)]
		foot := geo.Destination(edge[0], geo.Bearing(edge[0], edge[1]), rng.Float64()*geo.DistanceKm(edge[0], edge[1]))
		side := float64(90 + 180*rng.IntN(2)) // rings wind either way
		p := geo.Destination(foot, geo.Bearing(foot, edge[1])+side, km)
		// Another part of the border may be nearer than the one that was left.
		if _, beyond := b.region.NearestBorder(p); beyond >= nearestKm && !b.region.Contains(p) {
			return p
		}
	}
}

// Disguise returns the point inside a region that a prover outside can best pass for: the one whose depth inside
// is the largest part of its distance from the truth.
func Disguise(r *region.Region, truth geo.Point) geo.Point {
	// Timing proves little within a few kilometres of a border, so nobody gains by claiming to be there.
	const uselessKm = 10
	best, bestScore := r.Centre(), math.Inf(-1)
	consider := func(p geo.Point) {
		if !r.Contains(p) {
			return
		}
		_, depth := r.NearestBorder(p)
		if score := (depth - uselessKm) / geo.DistanceKm(truth, p); score > bestScore {
			best, bestScore = p, score
		}
	}
	consider(r.Centre())
	foot, km := r.NearestBorder(truth)
	for _, depth := range [...]float64{20, 60} {
		consider(geo.Destination(truth, geo.Bearing(truth, foot), km+depth))
	}
	return best
}
