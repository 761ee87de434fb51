package judge

import "regioncheck/internal/geo"

// Excludes reports whether two of the discs each miss a place, so that the key was not there even if one verifier lies.
// Result.Within cannot show that, since it is a circle around the discs' overlap, and larger. A near miss is none.
func (in *Input) Excludes(place geo.Circle) bool {
	const enough = 2
	misses := 0
	for i := range in.Valid {
		m := &in.Valid[i]
		if m.possible(in.Speed) && geo.DistanceKm(m.Position, place.Centre) > RadiusKm(m.RTT, in.Speed, m.ErrorKm)+place.RadiusKm+sureKm {
			misses++
		}
	}
	return misses >= enough
}
