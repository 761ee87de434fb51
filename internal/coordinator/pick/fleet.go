package pick

import (
	"cmp"
	"slices"

	"regioncheck/internal/geo/approx"
	"regioncheck/internal/geo/region"
)

// member is a verifier as one region sees it.
type member struct {
	at      approx.Vec
	errorKm float32
	depthKm float32        // to the border from inside, and 0 outside
	faces   approx.Compass // empty for a verifier at the centre, which has no bearing
	bearing float64        // from the region's centre, in degrees from 0 to 360
	index   int            // in the fleet
	metro   int            // in Picker.metros
	rank    float32        // its place in its metro's queue for work, from 0 to 1
}

// metro is a group of members with bounds that hold for all of them, so that a search can pass over it whole.
type metro struct {
	members  []member
	at       approx.Vec
	radiusKm float32
	depthKm  float32
	faces    approx.Compass
}

func groupMetros(r *region.Region, fleet []Verifier) []metro {
	var metros []metro
	numbers := map[string]int{}
	for i, v := range fleet {
		if _, known := numbers[v.Metro]; !known {
			numbers[v.Metro], metros = len(metros), append(metros, metro{})
		}
		m := member{index: i, at: approx.Locate(v.Position), errorKm: float32(v.ErrorKm)}
		if r.Contains(v.Position) {
			_, depth := r.NearestBorder(v.Position)
			m.depthKm = float32(depth)
		}
		m.bearing, m.faces = approx.Facing(r.Centre(), v.Position)
		metros[numbers[v.Metro]].members = append(metros[numbers[v.Metro]].members, m)
	}
	for i := range metros {
		metros[i].summarise()
	}
	centre := approx.Locate(r.Centre())
	slices.SortStableFunc(metros, func(a, b metro) int { return cmp.Compare(a.at.Km(centre), b.at.Km(centre)) })
	for i, m := range metros {
		for j := range m.members {
			m.members[j].metro, m.members[j].rank = i, float32(j)/float32(j+2)
		}
	}
	return metros
}

func (m *metro) summarise() {
	places := make([]approx.Vec, len(m.members))
	for i, v := range m.members {
		places[i] = v.at
	}
	m.at = approx.Middle(places)
	for _, v := range m.members {
		m.radiusKm = max(m.radiusKm, m.at.Km(v.at))
		m.depthKm = max(m.depthKm, v.depthKm)
		m.faces |= v.faces
	}
}

// canAnchor reports whether enough usable verifiers are deep enough inside the region for their
// discs to fit in it. Without them nobody can be confirmed.
func (d *draft) canAnchor() bool {
	missing := d.needs.anchors
	for i := 0; i < len(d.anchors) && missing > 0; i++ {
		if d.usable(d.anchors[i]) {
			missing--
		}
	}
	return missing == 0
}
