package approx

import (
	"math/bits"

	"regioncheck/internal/geo"
)

// atCentreKm is how near the centre a verifier is taken to have no bearing from it. It is just over the judge's metre.
const atCentreKm = 0.0011

// Compass is a set of the 64 equal arcs around a region's centre. Verifiers surround the centre if every arc is faced
// by one, and still do after a loss if every arc is faced by two.
type Compass uint64

// Facing returns a verifier's bearing from the centre, and the arcs that lie wholly within 90° of that. A verifier at
// the centre faces none.
func Facing(centre, verifier geo.Point) (bearing float64, arcs Compass) {
	if geo.DistanceKm(centre, verifier) <= atCentreKm {
		return 0, 0
	}
	bearing = geo.Bearing(centre, verifier)
	return bearing, Compass(bits.RotateLeft64(1<<31-1, int(bearing*64/360)-15))
}

// Count is how many arcs there are.
func (c Compass) Count() int { return bits.OnesCount64(uint64(c)) }

// Surround is the arcs that at least one, and at least two, of some verifiers face.
type Surround struct{ Once, Twice Compass }

// With returns the surround of both sets of verifiers together.
func (s Surround) With(t Surround) Surround {
	return Surround{s.Once | t.Once, s.Twice | t.Twice | s.Once&t.Once}
}
