package judge

import (
	"slices"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

// ZoneProof is what the round trips prove about exclusion zones. The zero value is nothing.
type ZoneProof struct {
	// Clear says that a holder of the key was at least KmClear from every zone. With Confirmed, that same holder was inside the region.
	Clear   bool
	KmClear float64
	// Inside is the name of a zone that a holder was in.
	Inside string
}

// proveZones holds the zones to the protections that the policy gives the border. The possible area in a must not be empty.
func (in *Input) proveZones(a *area, outcome api.Outcome) ZoneProof {
	zones, needs, liar := in.Zones.Union(), in.Policy.Anchors(), in.Policy.SurvivesLiar()
	if len(a.discs) < 2 || zones.Border().MeetsAll(a.grown) || liar && zones.Border().MeetsAllButOne(a.grown) {
		return ZoneProof{}
	}
	// The area is on one side of every zone's border. So is each disc that no border enters, since it holds the area.
	gaps := make([]float64, 0, usual)
	for i := range a.discs {
		d := &a.discs[i]
		km := geo.ChordKm(zones.Border().Nearest(d.centre, 0).Gap) - d.RadiusKm - sureKm
		// Otherwise one copy of the key could confirm from within a zone, while another beyond the border was clear.
		if km > 0 && (outcome != api.Confirmed || !in.Region.Border().MeetsAll(a.grown[i:i+1])) {
			gaps = append(gaps, km)
		}
	}
	if len(gaps) < needs {
		return ZoneProof{}
	}
	if name := in.Zones.At(a.point.Point()); name != "" {
		return ZoneProof{Inside: name}
	}
	var mostKm float64
	if needs > 0 {
		slices.Sort(gaps)
		mostKm = gaps[len(gaps)-needs]
	} else {
		mostKm = geo.ChordKm(zones.Border().Nearest(a.point, 0).Gap)
	}
	return ZoneProof{Clear: true, KmClear: a.depthKm(zones, liar, mostKm)}
}
