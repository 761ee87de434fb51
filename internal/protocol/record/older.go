package record

import "regioncheck/internal/base/codec"

// appendOlder appends what follows the challenge in formats 1 to 3, which store each report and each number whole.
func (rec *Record) appendOlder(b []byte) []byte {
	for _, w := range rec.Measurements {
		b = codec.AppendBytes(append(b, codeOf(discards, w.Health)), w.Report)
		b = codec.AppendFloat(append(b, codeOf(discards, w.Discard)), w.RadiusKm)
	}
	j := &rec.Judgement
	b = codec.AppendBool(append(b, codeOf(outcomes, j.Outcome), codeOf(reasons, j.Reason)), j.Anchored)
	if b = codec.AppendBool(b, j.Within != nil); j.Within != nil {
		b = codec.AppendFloat(appendCircle(b, j.Within), j.MaxKmOutside)
	}
	if rec.hasDepth() {
		b = codec.AppendFloat(b, j.MinKmInside)
	}
	return b
}

func (rec *Record) readOlder(r *codec.Reader) {
	for i := range rec.Measurements {
		rec.Measurements[i] = Measurement{Health: readWord(r, discards), Report: r.Bytes(), Discard: readWord(r, discards), RadiusKm: r.Float()}
	}
	j := &rec.Judgement
	j.Outcome, j.Reason, j.Anchored = readWord(r, outcomes), readWord(r, reasons), r.Bool()
	if r.Bool() {
		j.Within, j.MaxKmOutside = readCircle(r), r.Float()
	}
	if rec.hasDepth() {
		j.MinKmInside = r.Float()
	}
}
