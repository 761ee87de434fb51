package record

import (
	"cmp"
	"encoding/hex"
	"math"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/decision"
)

// clearances are stored as their positions.
var clearances = []api.Clearance{api.ZonesUnknown, api.ZonesProvenClear, api.ZonesDeviceClear, api.ZonesInside}

// ZoneJudgement is the stored part of an api.ZoneFinding.
type ZoneJudgement struct {
	Status  api.Clearance
	Name    string
	KmClear float64
}

// weighZones needs the rest of the finding, but for its decision. A device in a zone overrules a proof, as its key may be lent.
func (c Case) weighZones(proof judge.ZoneProof, f *api.Finding) ZoneJudgement {
	name := proof.Inside
	if f.Device != nil {
		name = cmp.Or(name, c.Zones.At(geo.Point(f.Device.Position)))
	}
	switch {
	case name != "":
		return ZoneJudgement{Status: api.ZonesInside, Name: name}
	case proof.Clear && f.Within != nil:
		return ZoneJudgement{Status: api.ZonesProvenClear, KmClear: downToMetre(proof.KmClear)}
	case decision.DoubtOf(f, f.Device) == "":
		if _, km := c.Zones.Union().NearestBorder(geo.Point(f.Device.Position)); km >= f.Device.AccuracyKm {
			return ZoneJudgement{Status: api.ZonesDeviceClear, KmClear: downToMetre(km - f.Device.AccuracyKm)}
		}
	}
	return ZoneJudgement{Status: api.ZonesUnknown}
}

func downToMetre(km float64) float64 { return math.Floor(km*1000) / 1000 }

func (rec *Record) zones() *api.ZoneFinding {
	terms, z := &rec.Challenge, &rec.Judgement.Zones
	if !terms.HasZones() {
		return nil
	}
	return &api.ZoneFinding{Hash: hex.EncodeToString(terms.ZonesHash[:]), Status: z.Status, Name: z.Name, KmClear: z.KmClear, ByDevice: terms.ZonesByDevice}
}

func (z *ZoneJudgement) append(b []byte) []byte {
	return codec.AppendDecimal(codec.AppendBytes(append(b, codeOf(clearances, z.Status)), z.Name), z.KmClear)
}

func readZones(r *codec.Reader) ZoneJudgement {
	return ZoneJudgement{Status: readWord(r, clearances), Name: string(r.Bytes()), KmClear: r.Decimal()}
}
