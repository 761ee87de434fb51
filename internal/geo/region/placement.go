package region

import (
	"fmt"
	"slices"

	"regioncheck/internal/geo"
)

// farKm is how far from a region a zone must be to be taken for a mirror image. Beside the equator, Greenwich or 180°,
// true neighbours have their images inside.
const farKm = 1500

// CheckPlacement refuses zones whose coordinates cannot be meant for the region, since everybody in it would be clear of
// them. A file may cover more than the region, as one of a whole country does, so other zones outside are only noted.
func (z *Zones) CheckPlacement(r *Region) (notes []string, _ error) {
	var outside []int
	for i, area := range z.areas {
		meets := false
		for _, line := range area.lines {
			km, p := r.leastKmTo(line), line[0].Point()
			images := []geo.Point{{Lat: p.Lat, Lon: -p.Lon}, {Lat: -p.Lat, Lon: p.Lon}, {Lat: -p.Lat, Lon: -p.Lon}, {Lat: p.Lon, Lon: p.Lat}}
			if km > farKm && slices.ContainsFunc(images, r.Contains) {
				return nil, fmt.Errorf("the zone %q is %.0f km from the region, at longitude %.4f and latitude %.4f, but would be in it with another sign or with the two swapped: "+
					"correct it, or leave it out", z.names[i], km, p.Lon, p.Lat)
			}
			meets = meets || km <= 0
		}
		if !meets && !area.Contains(r.centre) {
			outside = append(outside, i)
		}
	}
	if len(outside) == 0 {
		return nil, nil
	}
	name, centre := z.names[outside[0]], z.areas[outside[0]].centre
	if len(outside) == len(z.areas) {
		return nil, fmt.Errorf("no zone is in the region: %q is at longitude %.4f and latitude %.4f; check the region's name, and the coordinates' signs and order",
			name, centre.Lon, centre.Lat)
	}
	return []string{fmt.Sprintf("zones that are outside the region: %d, such as %q", len(outside), name)}, nil
}

// leastKmTo bounds from below the distance to a circle around a closed line. It is zero or less if they may meet.
func (r *Region) leastKmTo(line []geo.Vec) float64 {
	const tolerance = 1 / geo.EarthRadiusKm
	start := line[0]
	if r.Contains(start.Point()) {
		return 0
	}
	_, reach := start.Farthest(line)
	return geo.ChordKm(r.border.Nearest(start, tolerance).Gap) - geo.ChordKm(reach+tolerance)
}
